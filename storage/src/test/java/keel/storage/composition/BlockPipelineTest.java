package keel.storage.composition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import keel.core.MalformedDataException;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.storage.table.TableStore;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BlockPipelineTest {
  private static final int STEP_COLUMN = 1;

  private final Document source = createDocument();
  private final List<EncodedComposition> compositions =
      List.of(composeInserts(), composeInserts(), composeInserts());

  static List<Named<Executor>> listExecutors() {
    return List.of(
        Named.of("concurrent", ForkJoinPool.commonPool()),
        Named.of("same thread", Runnable::run),
        Named.of("never starts", _ -> {}));
  }

  @ParameterizedTest
  @MethodSource("listExecutors")
  void appliesEveryBlockInOrder(Executor workers) {
    for (int round = 0; round < 20; round++) {
      Document document = createDocument();
      compositions.forEach(each -> mergeCompositions(document, List.of(each), workers));
      assertThat(document.getTreeHash()).isEqualTo(source.getTreeHash());
    }
  }

  @ParameterizedTest
  @MethodSource("listExecutors")
  void mergesSeveralCompositionsTogether(Executor workers) {
    for (int round = 0; round < 20; round++) {
      Document document = createDocument();
      mergeCompositions(document, compositions, workers);
      assertThat(document.getTreeHash()).isEqualTo(source.getTreeHash());
    }
  }

  @ParameterizedTest
  @MethodSource("listExecutors")
  void decodingFailureReachesTheCaller(Executor workers) {
    for (int count = 1; count <= compositions.size(); count++) {
      List<EncodedComposition> received = new ArrayList<>(compositions.subList(0, count));
      List<byte[]> columns = new ArrayList<>(received.removeLast().getColumns());
      byte[] steps = columns.get(STEP_COLUMN);
      columns.set(STEP_COLUMN, Arrays.copyOf(steps, steps.length / 2));
      received.add(new EncodedComposition(columns));

      assertThatThrownBy(() -> mergeCompositions(createDocument(), received, workers))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private EncodedComposition composeInserts() {
    Composer composer = new Composer();
    for (int index = 0; index < 300; index++) {
      Operation insert =
          new Operation.Insert(
              source.getVersion().getDigest() == 0 ? null : source.getRootId(),
              Position.LAST,
              NodeContent.of("section", "Valve " + index, ""));
      PendingEdit pending = source.prepareEdit("author", List.of(insert), 1);
      pending.commit();
      composer.addEdit(pending.getEdit());
    }
    return composer.encode(1);
  }

  private static void mergeCompositions(
      Document document, List<EncodedComposition> received, Executor workers) {
    BulkMerge merge = document.startBulkMerge(received);
    merge.mergeBlocks(next -> BlockPipeline.mergeBlocks(next, workers));
    merge.commit();
  }

  private static Document createDocument() {
    return Document.open(TableStore.EMPTY, 0, new Random(1));
  }
}
