package keel.formats.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import keel.formats.xml.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaTest {
  @ParameterizedTest
  @ValueSource(strings = {"docbook4", "docbook5", "dita"})
  void packagedSchemaMatchesTheOfficialDtd(String name) throws Exception {
    assumeTrue(Files.exists(SchemaGenerator.DTDS.get(name).getFirst()), "the DTD is not installed");
    assertThat(Resources.readText(Schema.class, name + ".schema"))
        .isEqualToNormalizingNewlines(SchemaGenerator.generateSchema(name));
  }
}
