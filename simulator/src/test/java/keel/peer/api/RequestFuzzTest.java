package keel.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.simulator.fuzz.SampleHistory.createStore;
import static keel.simulator.fuzz.SampleHistory.openDocument;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import keel.core.InvalidOperationException;
import keel.core.MemoryNodeStore;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.peer.api.edit.EditRequest;
import keel.peer.http.HttpException;
import keel.simulator.fuzz.Fuzzer;
import keel.simulator.fuzz.SampleHistory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RequestFuzzTest {
  /** {@code @} stands for a node id, {@code #} for a number and {@code $} for a string. */
  private static final List<String> TEMPLATES =
      List.of(
          "{'op':'insert','parent':@,'after':@,'node':{'type':'para','text':$,'attributes':{$:$},"
              + "'marks':[{'from':#,'to':#,'type':$}],'children':[{'type':$,'label':$}]}}",
          "{'op':'move','node':@,'parent':@,'after':@}",
          "{'op':'delete','node':@}",
          "{'op':'restore','node':@}",
          "{'op':'relabel','node':@,'label':$}",
          "{'op':'split','node':@,'at':@}",
          "{'op':'joinText','node':@,'target':@}",
          "{'op':'splitText','node':@,'offset':#}",
          "{'op':'text','node':@,'offset':#,'delete':#,'insert':$}",
          "{'op':'text','node':@,'offset':#,'insert':$,'revision':$}",
          "{'op':'setAttribute','node':@,'name':$,'value':$}",
          "{'op':'addMark','node':@,'from':#,'to':#,'type':$}",
          "{'op':'removeMark','node':@,'from':#,'to':#,'type':$}",
          "{'op':'undo','edit':@}",
          "{'op':'dismiss','conflict':$}");

  private static final List<String> ODD_VALUES =
      List.of(
          "null",
          "-1",
          "2147483647",
          "1e99",
          "[]",
          "{}",
          "''",
          "'\\ud83d'",
          "'\\u0000'",
          "'zz-1'",
          "'root'",
          "[".repeat(3000));

  @Test
  void requestIsRefusedWithoutChangeOrMakesAnEditThatOthersAccept() {
    MemoryNodeStore store = SampleHistory.create(60).stores().getLast();
    Document original = openDocument(store, 0);
    List<String> ids = new ArrayList<>();
    original.walkSubtree(original.getRootId(), (node, _) -> ids.add(node.id().toString()));
    original.listMemoryRoots().forEach(id -> ids.add(id.toString()));
    Fuzzer.runCases(
        20_000,
        random -> {
          byte[] body = createBody(ids, random);
          Document document = openDocument(store, 9);
          PendingEdit pending;
          try {
            EditRequest request =
                EditRequest.parse(new ByteArrayInputStream(body), document.getRootId());
            pending = document.prepareEdit(request.author(), request.operations(), 5000);
          } catch (JsonProcessingException
              | CharConversionException
              | HttpException
              | InvalidOperationException e) {
            assertThat(document.getTreeHash()).isEqualTo(original.getTreeHash());
            assertThat(createStore(store, document).records()).isEqualTo(store.records());
            return true;
          }
          pending.commit();
          Document remote = openDocument(store, 0);
          remote.integrate(List.of(pending.getEdit()));
          assertThat(remote.getTreeHash()).isEqualTo(document.getTreeHash());
          return false;
        });
  }

  private static byte[] createBody(List<String> ids, RandomGenerator random) {
    StringBuilder json = new StringBuilder("{'operations':[");
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      for (char next : pickElement(TEMPLATES, random).toCharArray()) {
        boolean isOdd = "@#$".indexOf(next) >= 0 && random.nextInt(12) == 0;
        json.append(
            isOdd
                ? pickElement(ODD_VALUES, random)
                : switch (next) {
                  case '@' -> "'" + pickElement(ids, random) + "'";
                  case '#' -> Integer.toString(random.nextInt(4));
                  case '$' -> pickElement(List.of("'bold'", "'a b'", "'x\\ud83d\\ude0ey'"), random);
                  default -> Character.toString(next);
                });
      }
      json.append(count > 1 ? "," : "]}");
    }
    byte[] body = json.toString().replace('\'', '"').getBytes(UTF_8);
    return random.nextInt(4) == 0 ? Fuzzer.mutateBytes(body, random) : body;
  }

  private static String pickElement(List<String> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
