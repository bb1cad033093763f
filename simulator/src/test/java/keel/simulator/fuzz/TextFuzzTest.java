package keel.simulator.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import keel.formats.Formats;
import keel.formats.importer.ImportException;
import keel.peer.link.InvalidInvitationException;
import keel.peer.link.Invitation;
import keel.replication.PeerAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The formats that users paste or import. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TextFuzzTest {
  @TempDir Path directory;

  @Test
  void mutatedInvitationIsRefusedOrUsable() {
    String line = new Invitation(new UUID(1, 2), new byte[32], List.of("a:1", "[::1]:2")).encode();
    String prefix = line.substring(0, line.indexOf('.') + 1);
    byte[] decoded = Base64.getUrlDecoder().decode(line.substring(prefix.length()));
    byte[] body = Arrays.copyOf(decoded, decoded.length - Integer.BYTES);
    Fuzzer.runCases(
        20_000,
        random -> {
          String text =
              random.nextBoolean()
                  ? new String(Fuzzer.mutateBytes(line.getBytes(UTF_8), random), UTF_8)
                  : prefix + encodeWithChecksum(Fuzzer.mutateBytes(body, random));
          try {
            Invitation.parse(text).getAddresses().forEach(PeerAddress::parse);
            return false;
          } catch (InvalidInvitationException e) {
            return true;
          }
        });
  }

  @Test
  void mutatedJsonLinesFileIsImportedOrRefused() {
    fuzzImport(
        "manual.jsonl",
        """
        {"id": 1, "parent": null, "type": "book", "label": "Kühlwasser"}
        {"id": 2, "parent": 1, "type": "chapter", "attributes": {"role": "a"}}
        {"id": 3, "parent": 2, "type": "para", "text": "50 Nm", "marks": [{"from": 0, "to": 2, "type": "b"}]}
        """);
  }

  @Test
  void mutatedDocBookFileIsImportedOrRefused() {
    fuzzImport(
        "manual.xml",
        """
        <?xml version="1.0" encoding="UTF-8"?>
        <!DOCTYPE book [<!ENTITY unit "Nm">]>
        <book id="b"><title>Kühlwasser</title><!-- draft --><chapter id="c"><title>Pumps</title>
        <para>50 &unit; <emphasis role="bold">dry</emphasis> <xref linkend="c"/><![CDATA[<]]></para>
        <table><title>T</title><tgroup cols="2"><colspec colname="a"/><colspec colname="b"/><tbody>
        <row><entry namest="a" nameend="b" morerows="1">x</entry></row></tbody></tgroup></table>
        </chapter></book>
        """);
  }

  private void fuzzImport(String name, String content) {
    Path file = directory.resolve(name);
    assertThatNoException().isThrownBy(() -> Formats.importFile(Files.writeString(file, content)));
    Fuzzer.runCases(
        3000,
        random -> {
          Files.write(file, Fuzzer.mutateBytes(content.getBytes(UTF_8), random));
          try {
            Formats.importFile(file);
            return false;
          } catch (ImportException e) {
            assertThat(e).hasMessageContaining(name);
            return true;
          }
        });
  }

  private static String encodeWithChecksum(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    ByteBuffer bytes = ByteBuffer.allocate(body.length + Integer.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN).put(body).putInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }
}
