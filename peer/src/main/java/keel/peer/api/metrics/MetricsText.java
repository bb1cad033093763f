package keel.peer.api.metrics;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/**
 * One reply in the Prometheus text format. Names, labels and help texts are constants of the
 * program, so nothing is escaped. Used by one thread at a time.
 */
public final class MetricsText {
  public static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final StringBuilder text = new StringBuilder();
  private String familyName = "";

  public void startFamily(String name, String type, String help) {
    familyName = name;
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
  }

  /** Adds a sample of the current family; {@code suffix} follows its name and has the labels. */
  public void addSample(String suffix, Number value) {
    text.append(familyName).append(suffix).append(' ').append(formatNumber(value)).append('\n');
  }

  public void addCounter(String name, String help, Number value) {
    startFamily(name, "counter", help);
    addSample("", value);
  }

  public void addGauge(String name, String help, Number value) {
    startFamily(name, "gauge", help);
    addSample("", value);
  }

  public void addFlag(String name, String help, boolean value) {
    addGauge(name, help, value ? 1 : 0);
  }

  public byte[] toBytes() {
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  static String formatNumber(Number value) {
    return new BigDecimal(value.toString()).stripTrailingZeros().toPlainString();
  }
}
