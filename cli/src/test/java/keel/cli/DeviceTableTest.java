package keel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceTableTest {
  @ParameterizedTest
  @CsvSource({"1970-01-01T00:00:00Z, never", "2026-03-01T00:00:00Z, 3 days ago"})
  void onlyADeviceWithASightingHasAnAge(String lastSeen, String expectedAge) throws IOException {
    String device =
        """
        {"id": "0123456789", "name": "hull", "status": "member", "lastSeen": "%s"}
        """
            .formatted(lastSeen);
    DeviceTable table =
        new DeviceTable(
            new JsonValues(new ByteArrayInputStream(device.getBytes(StandardCharsets.UTF_8))),
            Instant.parse("2026-03-04T00:00:00Z").toEpochMilli());

    assertThat(table.formatRow("", false, "")).contains(expectedAge);
  }
}
