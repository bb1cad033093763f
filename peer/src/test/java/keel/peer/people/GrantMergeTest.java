package keel.peer.people;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Id;
import keel.peer.access.AccessException;
import keel.peer.access.AdminKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of one field of a person affects no other field, and no approval that its peer held. */
class GrantMergeTest {
  private static final Id CHAPTER = new Id(1, 1);
  private static final List<Id> SECTIONS = List.of(new Id(1, 2), new Id(1, 3), new Id(1, 4));
  private static final Set<Role> APPROVER = Set.of(Role.READER, Role.APPROVER);
  private static final List<Set<Role>> ROLE_CHOICES =
      List.of(
          APPROVER,
          Set.of(Role.READER, Role.APPROVER, Role.AUTHOR),
          Set.of(Role.READER, Role.AUTHOR));

  /** Any two have a section in common. */
  private static final List<Set<Id>> SCOPE_CHOICES =
      List.of(
          Set.of(),
          Set.of(CHAPTER),
          Set.of(SECTIONS.get(0)),
          Set.of(SECTIONS.get(0), SECTIONS.get(1)),
          Set.of(SECTIONS.get(0), SECTIONS.get(2)));

  private final AdminKey adminKey = AdminKey.generate();
  private String personId;
  private EnrolmentCode.Enrolment enrolment;
  private People initial;

  /** A write of a multi-value register, which is the model of one field. */
  private static final class Write<T> {
    final T value;
    final Set<Write<T>> seenWrites;

    Write(T value, Set<Write<T>> seenWrites) {
      this.value = value;
      this.seenWrites = Set.copyOf(seenWrites);
    }
  }

  private record Approval(Statement statement, Id section) {}

  private final class Site {
    final Set<Write<Set<Role>>> roleWrites = new HashSet<>();
    final Set<Write<Set<Id>>> scopeWrites = new HashSet<>();
    final Set<Approval> approvals = new HashSet<>();
    People people = initial;

    Person getPerson() {
      return people.findPerson(personId);
    }

    void changePerson(String name, Set<Role> roles, Set<Id> scope) throws AccessException {
      Issuer issuer = Issuer.forAdministrator(people, adminKey);
      issuer.replaceGrant(personId, name, roles, scope, GrantMergeTest::listPath);
      people = people.withStatements(issuer.listStatements());
    }

    void mergeSite(Site other) {
      people =
          people.withStatements(
              other.people.listStatements(_ -> true).stream().map(Statement::encoded).toList());
      roleWrites.addAll(other.roleWrites);
      scopeWrites.addAll(other.scopeWrites);
      approvals.addAll(other.approvals);
    }

    Approval approveSection(Id section) throws AccessException {
      Statement statement =
          new PersonalSigner(people, getPerson(), enrolment.credential(), enrolment.key())
              .signClaim(new Claim.Decisions(section.toString()));
      people = people.withStatements(List.of(statement.encoded()));
      Approval approval = new Approval(statement, section);
      approvals.add(approval);
      return approval;
    }

    boolean isInEffect(Approval approval) {
      return people.isValidAt(approval.statement, listPath(approval.section));
    }

    List<Approval> listEffectiveApprovals() {
      return approvals.stream().filter(this::isInEffect).toList();
    }

    void assertMatchesModel() {
      Predicate<Role> hasRole =
          role ->
              listLatestValues(roleWrites, APPROVER).stream().allMatch(each -> each.contains(role));
      assertThat(getPerson().roles())
          .containsExactlyInAnyOrderElementsOf(Stream.of(Role.values()).filter(hasRole).toList());
      for (Id section : SECTIONS) {
        assertThat(getPerson().mayApprove(listPath(section)))
            .isEqualTo(
                hasRole.test(Role.APPROVER)
                    && listLatestValues(scopeWrites, Set.of()).stream()
                        .allMatch(
                            each ->
                                each.isEmpty()
                                    || each.contains(CHAPTER)
                                    || each.contains(section)));
      }
    }
  }

  @BeforeEach
  void addApprover() throws AccessException {
    People empty = new People(adminKey.getManualId());
    Issuer issuer = Issuer.forAdministrator(empty, adminKey);
    personId = issuer.addPerson("Ben", APPROVER, Set.of());
    enrolment = issuer.issueCode(personId).enrolKey(empty, "device", Set.of());
    initial = empty.withStatements(enrolment.statements());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachFieldMergesAsARegisterAndLocalChangesKeepApprovals(long seed) throws Exception {
    Random random = new Random(seed);
    List<Site> sites = List.of(new Site(), new Site(), new Site());
    for (int step = 0; step < 60; step++) {
      Site site = sites.get(random.nextInt(sites.size()));
      List<Approval> expected = new ArrayList<>(site.listEffectiveApprovals());
      switch (random.nextInt(7)) {
        case 0 -> {
          Site other = sites.get(random.nextInt(sites.size()));
          Site withoutRename = new Site();
          List.of(site, other).forEach(withoutRename::mergeSite);
          site.changePerson("Name " + step, null, null);
          Site withRename = new Site();
          List.of(site, other).forEach(withRename::mergeSite);
          assertThat(site.getPerson().name()).isEqualTo("Name " + step);
          assertThat(withRename.listEffectiveApprovals())
              .hasSameElementsAs(withoutRename.listEffectiveApprovals());
        }
        case 1 -> {
          Set<Role> roles = ROLE_CHOICES.get(random.nextInt(ROLE_CHOICES.size()));
          if (listLatestValues(site.scopeWrites, Set.of()).size() > 1) {
            // Setting the roles again settles concurrent scopes.
            Set<Id> common = site.getPerson().resolveScope(GrantMergeTest::listPath).scope();
            site.scopeWrites.add(new Write<>(common, site.scopeWrites));
          }
          site.changePerson(null, roles, null);
          site.roleWrites.add(new Write<>(roles, site.roleWrites));
        }
        case 2 -> {
          Set<Id> scope = SCOPE_CHOICES.get(random.nextInt(SCOPE_CHOICES.size()));
          site.changePerson(null, null, scope);
          site.scopeWrites.add(new Write<>(scope, site.scopeWrites));
        }
        case 3, 4 -> {
          Id section = SECTIONS.get(random.nextInt(SECTIONS.size()));
          if (site.getPerson().mayApprove(listPath(section))) {
            expected.add(site.approveSection(section));
          }
        }
        default -> {
          site.mergeSite(sites.get(random.nextInt(sites.size())));
          expected.clear();
        }
      }
      site.assertMatchesModel();
      assertThat(site.listEffectiveApprovals()).as("step %d", step).containsAll(expected);
    }
  }

  @Test
  void requestThatRepeatsThePresentValuesSetsOnlyItsNewOne() throws Exception {
    Site office = new Site();
    Site ship = new Site();
    office.changePerson("Ben", ROLE_CHOICES.get(1), Set.of());
    ship.changePerson("Ben", APPROVER, Set.of(CHAPTER));
    office.mergeSite(ship);

    assertThat(office.getPerson().roles()).isEqualTo(ROLE_CHOICES.get(1));
    assertThat(office.getPerson().scope()).containsExactly(CHAPTER);
    assertThat(office.getPerson().hasConcurrentGrants()).isFalse();
  }

  @Test
  void approverRoleNeedsANewScopeAfterDisjointOnes() throws Exception {
    Site office = new Site();
    Site ship = new Site();
    office.changePerson(null, null, Set.of(SECTIONS.get(0)));
    ship.changePerson(null, null, Set.of(SECTIONS.get(1)));
    office.mergeSite(ship);
    office.changePerson("Benjamin", null, null);
    office.changePerson(null, Set.of(Role.AUTHOR), null);

    assertThatThrownBy(() -> office.changePerson(null, APPROVER, null))
        .hasMessageContaining("no subtree in common");
    office.changePerson(null, APPROVER, Set.of(SECTIONS.get(1)));
    assertThat(SECTIONS)
        .filteredOn(each -> office.getPerson().mayApprove(listPath(each)))
        .containsExactly(SECTIONS.get(1));
  }

  private static List<Id> listPath(Id id) {
    return List.of(CHAPTER, id);
  }

  private static <T> List<T> listLatestValues(Set<Write<T>> writes, T initialValue) {
    return writes.isEmpty()
        ? List.of(initialValue)
        : writes.stream()
            .filter(write -> writes.stream().noneMatch(other -> other.seenWrites.contains(write)))
            .map(write -> write.value)
            .toList();
  }
}
