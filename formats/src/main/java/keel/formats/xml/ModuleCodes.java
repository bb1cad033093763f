package keel.formats.xml;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The codes by which S1000D names a module, or an entry of a repository, in attributes. */
public final class ModuleCodes {
  /** The elements whose code is that of the module around them. */
  public static final Set<String> IDENTS = Set.of("dmIdent", "pmIdent");

  private static final Set<String> REFERENCES =
      Resources.parseNames(
          """
          accessPointRef cautionRef circuitBreakerRef dmCode dmRef functionalItemRef partRef pmCode
          pmRef supplyRef toolRef warningRef zoneRef
          """);
  private static final Pattern CODE_ATTRIBUTE =
      Pattern.compile(".*(Code|Number).*|pmIssuer|pmVolume");
  private static final Pattern KIND_SUFFIX = Pattern.compile("(Ref|Ident)$");

  /** The written form of each code element; {@code {name}} is an attribute. */
  public static final Map<String, String> TEMPLATES =
      Map.of(
          "dmCode",
          "DMC-{modelIdentCode}-{systemDiffCode}-{systemCode}-{subSystemCode}{subSubSystemCode}"
              + "-{assyCode}-{disassyCode}{disassyCodeVariant}-{infoCode}{infoCodeVariant}"
              + "-{itemLocationCode}",
          "pmCode",
          "PMC-{modelIdentCode}-{pmIssuer}-{pmNumber}-{pmVolume}");

  private ModuleCodes() {}

  /** Returns the written form of a {@code dmCode} or {@code pmCode}. */
  public static String formatCode(String type, Map<String, String> attributes) {
    String learnCode = attributes.containsKey("learnCode") ? "-{learnCode}{learnEventCode}" : "";
    return Pattern.compile("\\{(\\w+)}")
        .matcher(TEMPLATES.getOrDefault(type, "") + learnCode)
        .replaceAll(name -> Matcher.quoteReplacement(attributes.getOrDefault(name.group(1), "")));
  }

  public static boolean isModule(String type) {
    return type.equals("dmodule") || type.equals("pm");
  }

  public static boolean isReference(String type) {
    return REFERENCES.contains(type);
  }

  /** Returns a key that a reference, such as {@code toolRef}, shares with its {@code toolIdent}. */
  public static String createKey(String type, Map<String, String> attributes) {
    Map<String, String> code = new TreeMap<>(attributes);
    code.keySet().removeIf(name -> !CODE_ATTRIBUTE.matcher(name).matches());
    return "code " + KIND_SUFFIX.matcher(type).replaceFirst("") + code;
  }
}
