package keel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class StatusReportTest {
  @Test
  void sitesHaveTheirLinkAndLag() throws IOException {
    String status =
        """
        {"deviceId": 1,
         "members": [{"deviceId": 2, "address": "ship:7700", "name": "bridge"},
                     {"deviceId": 3, "address": "ship:7701"}],
         "sites": [{"own": true, "deviceIds": [1], "lastSeenMillis": 9000, "missingIdCount": 0},
                   {"own": false, "deviceIds": [2, 3], "gatewayDeviceId": 3, "uplinkDeviceId": 1,
                    "lastSeenMillis": 2000, "missingIdCount": 1200}]}
        """;

    StatusReport report =
        new StatusReport(
            new ByteArrayInputStream(status.getBytes(StandardCharsets.UTF_8)), true, 9000);

    assertThat(report.formatLines())
        .contains(
            "Site      this one, devices: 1",
            "Site      of bridge, devices: 2, linked by ship:7701 to this device,"
                + " changes behind: 1,200 (reported 7 s ago)");
  }
}
