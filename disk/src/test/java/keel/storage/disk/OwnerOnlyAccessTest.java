package keel.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OwnerOnlyAccessTest {
  @Test
  void elevatedRunGrantsAccessToUsersInsteadOfTheOwningGroup() {
    GroupPrincipal administrators = () -> "Administrators";
    UserPrincipal engineer = () -> "engineer";
    UserPrincipal operator = () -> "operator";
    AclEntry.Builder entry =
        AclEntry.newBuilder()
            .setType(AclEntryType.ALLOW)
            .setPermissions(AclEntryPermission.values());
    List<AclEntry> acl =
        Stream.of(administrators, engineer).map(user -> entry.setPrincipal(user).build()).toList();

    assertThat(OwnerOnlyAccess.selectUsers(administrators, acl, () -> Optional.of(engineer)))
        .containsExactly(engineer);
    assertThat(OwnerOnlyAccess.selectUsers(administrators, acl, () -> Optional.of(operator)))
        .containsExactly(operator, engineer);
    assertThat(OwnerOnlyAccess.selectUsers(administrators, acl, Optional::empty)).isEmpty();
    assertThat(OwnerOnlyAccess.selectUsers(operator, acl, Optional::empty))
        .containsExactly(operator);
  }
}
