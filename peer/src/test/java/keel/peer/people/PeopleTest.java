package keel.peer.people;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import keel.core.Attribution;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.Release;
import keel.peer.access.AccessException;
import keel.peer.access.AdminKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeopleTest {
  private static final Set<Role> AUTHOR = Set.of(Role.READER, Role.AUTHOR);
  private static final Set<Role> PUBLISHER = Set.of(Role.READER, Role.PUBLISHER);

  private final AdminKey adminKey = AdminKey.generate();
  private final Site site = new Site();

  /** The statements that one peer holds. */
  private final class Site {
    final Set<String> statements = new LinkedHashSet<>();
    People people = new People(adminKey.getManualId());

    Site addAll(Collection<String> added) {
      statements.addAll(added);
      people = people.withStatements(added);
      return this;
    }

    Site createCopy() {
      return new Site().addAll(statements);
    }

    /** A null {@code publisher} stands for the administrator. */
    Issuer createIssuer(EnrolmentCode.Enrolment publisher) throws AccessException {
      return publisher == null
          ? Issuer.forAdministrator(people, adminKey)
          : Issuer.forPublisher(people, publisher.credential(), publisher.key());
    }

    EnrolmentCode addPerson(EnrolmentCode.Enrolment publisher, String name, Set<Role> roles)
        throws AccessException {
      Issuer issuer = createIssuer(publisher);
      EnrolmentCode code = issuer.issueCode(issuer.addPerson(name, roles, Set.of()));
      addAll(issuer.listStatements());
      return code;
    }

    EnrolmentCode.Enrolment enrolKey(EnrolmentCode code) throws AccessException {
      EnrolmentCode.Enrolment enrolment =
          code.enrolKey(people, UUID.randomUUID().toString(), Set.of());
      addAll(enrolment.statements());
      return enrolment;
    }

    /** Returns the code of a promotion, or null. */
    EnrolmentCode setRoles(EnrolmentCode.Enrolment publisher, String name, Set<Role> roles)
        throws AccessException {
      Issuer issuer = createIssuer(publisher);
      EnrolmentCode code = issuer.replaceGrant(getPerson(name).id(), null, roles, null, Set::of);
      addAll(issuer.listStatements());
      return code;
    }

    void cancelCredential(EnrolmentCode.Enrolment publisher, UUID id) throws AccessException {
      Issuer issuer = createIssuer(publisher);
      issuer.cancelCredential(id);
      addAll(issuer.listStatements());
    }

    Person getPerson(String name) {
      return people.listPeople().stream()
          .filter(each -> each.name().equals(name))
          .findAny()
          .orElseThrow();
    }
  }

  @Test
  void wrappedCodeEnrolsOnAPeerThatHasNoStatement() throws Exception {
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    String code = site.addPerson(publisher, "Ben", AUTHOR).encode();
    Site offline = new Site();

    var key =
        offline.enrolKey(
            EnrolmentCode.parse(
                "Your code:\r\n" + code.replaceAll(".{70}", "$0\r\n> ") + "\nRegards"));

    assertThat(offline.people.isActive(key.credential())).isTrue();
    assertThat(offline.getPerson("Ben").roles()).isEqualTo(AUTHOR);
    assertThatThrownBy(() -> EnrolmentCode.parse(code.substring(0, 500)))
        .hasMessageContaining("incomplete");
    assertThatThrownBy(
            () -> EnrolmentCode.parse(code).enrolKey(new People(UUID.randomUUID()), "", Set.of()))
        .hasMessageContaining("another manual");
  }

  @Test
  void oldCodeRestoresNoRole() throws Exception {
    EnrolmentCode code = site.addPerson(null, "Ben", PUBLISHER);
    site.setRoles(null, "Ben", Set.of(Role.READER));
    Site offline = new Site();
    offline.enrolKey(code);
    site.enrolKey(code);

    assertThat(site.addAll(offline.statements).getPerson("Ben").roles())
        .containsExactly(Role.READER);
  }

  @Test
  void demotionKeepsOnlyTheGrantsThatItsIssuerHeld() throws Exception {
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    site.addPerson(publisher, "Earlier", AUTHOR);
    Site offline = site.createCopy();
    site.setRoles(null, "Ada", AUTHOR);
    var lateKey = offline.enrolKey(offline.addPerson(publisher, "Later", AUTHOR));
    publisher = site.enrolKey(site.addAll(offline.statements).setRoles(null, "Ada", PUBLISHER));

    assertThat(site.getPerson("Earlier").roles()).isEqualTo(AUTHOR);
    assertThat(site.getPerson("Later").roles()).isEmpty();
    assertThat(site.people.isActive(lateKey.credential())).isFalse();
    site.setRoles(publisher, "Later", AUTHOR);
    assertThat(site.getPerson("Later").roles()).isEqualTo(AUTHOR);
  }

  @Test
  void cancelledCodeKeepsOnlyTheKnownEnrolments() throws Exception {
    EnrolmentCode code = site.addPerson(null, "Ben", AUTHOR);
    var known = site.enrolKey(code);
    var unknown = site.createCopy().enrolKey(code);
    site.cancelCredential(null, known.credential().signerId());
    site.addAll(unknown.statements());

    assertThat(site.people.isActive(known.credential())).isTrue();
    assertThat(site.people.isActive(unknown.credential())).isFalse();
    assertThatThrownBy(() -> site.enrolKey(code)).hasMessageContaining("no longer valid");
  }

  @Test
  void concurrentGrantsGiveTheirIntersection() throws Exception {
    site.addPerson(null, "Ben", AUTHOR);
    Site other = site.createCopy();
    site.setRoles(null, "Ben", Set.of(Role.AUTHOR, Role.PUBLISHER));
    other.setRoles(null, "Ben", Set.of(Role.READER));

    assertThat(site.addAll(other.statements).getPerson("Ben").roles()).containsExactly(Role.READER);
  }

  @Test
  void publisherCannotActForAnotherPublisherOrReuseAName() throws Exception {
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    site.addPerson(null, "Ben Berg", PUBLISHER);

    assertThatThrownBy(() -> site.addPerson(publisher, "Cy", PUBLISHER))
        .hasMessageContaining("only an administrator");
    assertThatThrownBy(() -> site.setRoles(publisher, "Ben Berg", AUTHOR))
        .hasMessageContaining("only an administrator");
    assertThatThrownBy(
            () -> site.createIssuer(publisher).issueCode(site.getPerson("Ben Berg").id()))
        .hasMessageContaining("only an administrator");
    assertThatThrownBy(() -> site.addPerson(publisher, " ben  BERG", AUTHOR))
        .hasMessageContaining("is that of person");
  }

  @Test
  void statementWithoutAuthorityHasNoEffect() throws Exception {
    var author = site.enrolKey(site.addPerson(null, "Ben", AUTHOR));
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    UUID manualId = adminKey.getManualId();
    Set<Claim.Grant.Field> fields = Set.of(Claim.Grant.Field.values());
    Claim grant = new Claim.Grant("01", "Eve", AUTHOR, Set.of(), Set.of(), Set.of(), fields);
    Claim appointment =
        new Claim.Grant("02", "Eve", PUBLISHER, Set.of(), Set.of(), Set.of(), fields);

    site.addAll(
        List.of(
            "",
            "not base 64",
            Statement.signClaim(author.key(), manualId, manualId, Set.of(), grant).encoded(),
            Statement.signClaim(
                    author.key(),
                    manualId,
                    author.credential().id(),
                    Set.of(site.getPerson("Ben").grants().getFirst().id()),
                    grant)
                .encoded(),
            Statement.signClaim(
                    author.key(),
                    manualId,
                    author.credential().id(),
                    Set.of(site.getPerson("Ada").grants().getFirst().id()),
                    grant)
                .encoded(),
            Statement.signClaim(
                    publisher.key(),
                    manualId,
                    publisher.credential().id(),
                    Set.of(site.getPerson("Ada").grants().getFirst().id()),
                    appointment)
                .encoded()));

    assertThat(site.people.listPeople()).map(Person::name).containsExactly("Ada", "Ben");
  }

  @Test
  void spareKeyWorksUntilItIsCancelled() throws Exception {
    Issuer original = site.createIssuer(null);
    AdminKey spare = original.issueSpareKey();
    Issuer issuer = Issuer.forAdministrator(site.addAll(original.listStatements()).people, spare);
    issuer.addPerson("Ada", PUBLISHER, Set.of());
    site.addAll(issuer.listStatements())
        .cancelCredential(null, site.people.listCredentials("").getFirst().id());

    assertThat(site.getPerson("Ada").roles()).isEqualTo(PUBLISHER);
    assertThatThrownBy(() -> Issuer.forAdministrator(site.people, spare))
        .hasMessageContaining("cancelled");
  }

  @Test
  void keysThatCancelEachOtherAreDisputedUntilTheAdministratorCancelsOne() throws Exception {
    EnrolmentCode code = site.addPerson(null, "Ada", PUBLISHER);
    var first = site.enrolKey(code);
    var second = site.enrolKey(code);
    Site offline = site.createCopy();
    site.cancelCredential(first, second.credential().id());
    offline.cancelCredential(second, first.credential().id());
    site.addAll(offline.statements);

    assertThat(List.of(first.credential(), second.credential()))
        .noneMatch(site.people::isActive)
        .allMatch(site.people::hasDisputedCancellation);
    site.cancelCredential(null, second.credential().id());
    assertThat(site.people.isActive(first.credential())).isTrue();
    assertThat(site.people.isActive(second.credential())).isFalse();
  }

  @Test
  void cancelledSpareKeyCancelsNothingAndItsRemovalIsDisputed() throws Exception {
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    Issuer original = site.createIssuer(null);
    AdminKey spare = original.issueSpareKey();
    Issuer parent = Issuer.forAdministrator(site.addAll(original.listStatements()).people, spare);
    UUID spareId = site.people.listCredentials("").getFirst().id();
    parent.issueSpareKey();
    site.addAll(parent.listStatements());
    Statement child =
        site.people.listCredentials("").stream()
            .filter(each -> each.signerId().equals(spareId))
            .findAny()
            .orElseThrow();
    site.cancelCredential(null, spareId);
    parent.cancelCredential(child.id());
    parent.cancelCredential(publisher.credential().id());
    parent.replaceGrant(site.getPerson("Ada").id(), null, AUTHOR, null, Set::of);
    site.addAll(parent.listStatements());

    assertThat(List.of(child, publisher.credential()))
        .allMatch(site.people::isActive)
        .allMatch(site.people::hasDisputedCancellation);
    assertThat(site.getPerson("Ada").roles()).containsExactly(Role.READER);
    assertThat(site.getPerson("Ada").disputedGrants()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void peersAgreeAfterRandomGrantsAndTheAdministratorCanSetAnyRoles(long seed) throws Exception {
    Random random = new Random(seed);
    List<EnrolmentCode.Enrolment> keys = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      keys.add(site.enrolKey(site.addPerson(null, "P" + index, index < 2 ? PUBLISHER : AUTHOR)));
    }
    List<Site> sites = List.of(site, site.createCopy(), site.createCopy());
    List<Set<Role>> choices = List.of(Set.of(), AUTHOR, PUBLISHER);
    for (int step = 0; step < 40; step++) {
      Site current = sites.get(random.nextInt(3));
      int signer = random.nextInt(4);
      int personIndex = random.nextInt(4);
      String name = "P" + personIndex;
      Set<Role> roles = choices.get(random.nextInt(3));
      boolean mayPublisherSign =
          current.getPerson("P" + signer).roles().contains(Role.PUBLISHER)
              && current.people.isActive(keys.get(signer).credential())
              && !roles.equals(PUBLISHER)
              && current.getPerson(name).roleGrants().stream()
                  .map(Statement::getGrant)
                  .noneMatch(People::appointsPublisher);
      EnrolmentCode code =
          current.setRoles(mayPublisherSign ? keys.get(signer) : null, name, roles);
      if (code != null) {
        keys.set(personIndex, current.enrolKey(code));
      }
      assertThat(current.getPerson(name).roles()).isEqualTo(roles);
      if (random.nextInt(3) == 0) {
        current.addAll(List.copyOf(sites.get(random.nextInt(3)).statements));
      }
    }
    List<String> all = sites.stream().flatMap(each -> each.statements.stream()).toList();
    List<Person> expected = new Site().addAll(all.reversed()).people.listPeople();
    sites.forEach(each -> assertThat(each.addAll(all).people.listPeople()).isEqualTo(expected));
  }

  @Test
  void presentNameMatchesOnlyTheVerifiedEditsOfAFormerOne() throws Exception {
    var key = site.enrolKey(site.addPerson(null, "Ada Berg", AUTHOR));
    Issuer issuer = site.createIssuer(null);
    issuer.replaceGrant(site.getPerson("Ada Berg").id(), "Ada Lund", null, null, Set::of);
    site.addAll(issuer.listStatements());
    String verified = new Attribution("Ada Berg", key.credential().getShortId(), "d").encode();

    assertThat(site.people.matchesAuthor(verified, "ada lund")).isTrue();
    assertThat(site.people.matchesAuthor(verified, "Ada Berg")).isTrue();
    assertThat(site.people.matchesAuthor("Ada Berg", "Ada Lund")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void renamesOnOneSiteAndRoleChangesOnAnotherAllTakeEffect(long seed) throws Exception {
    Random random = new Random(seed);
    EnrolmentCode code = site.addPerson(null, "Name", AUTHOR);
    var key = site.enrolKey(code);
    String personId = site.getPerson("Name").id();
    Site renaming = site.createCopy();
    String expectedName = "Name";
    Set<Role> expectedRoles = AUTHOR;
    List<Set<Role>> choices = List.of(AUTHOR, PUBLISHER, Set.of(Role.READER, Role.APPROVER));
    List<Statement> signed = new ArrayList<>();
    for (int step = 0; step < 25; step++) {
      switch (random.nextInt(4)) {
        case 0 -> {
          expectedName += "x";
          Issuer issuer = renaming.createIssuer(null);
          issuer.replaceGrant(personId, expectedName, null, null, Set::of);
          renaming.addAll(issuer.listStatements());
        }
        case 1 -> {
          expectedRoles = choices.get(random.nextInt(3));
          code = site.setRoles(null, site.people.findPerson(personId).name(), expectedRoles);
          key = code == null ? key : site.enrolKey(code);
          signed.clear();
        }
        case 2 -> site.addAll(renaming.statements);
        default -> renaming.addAll(site.statements);
      }
      if (!expectedRoles.equals(AUTHOR)) {
        signed.add(
            new PersonalSigner(
                    site.people, site.people.findPerson(personId), key.credential(), key.key())
                .signClaim(
                    expectedRoles.equals(PUBLISHER)
                        ? new Claim.ReleaseSignature("B", 0, 0, "")
                        : new Claim.Decisions("")));
      }
      People merged = site.createCopy().addAll(renaming.statements).people;
      assertThat(merged.findPerson(personId).name()).isEqualTo(expectedName);
      assertThat(merged.findPerson(personId).roles()).isEqualTo(expectedRoles);
      assertThat(signed).allMatch(merged::isValid);
    }
  }

  @Test
  void concurrentNestedScopesGiveTheInnerOneAndARoleChangeKeepsIt() throws Exception {
    Id chapter = new Id(1, 1);
    Id section = new Id(1, 2);
    Set<Role> approver = Set.of(Role.APPROVER);
    site.addPerson(null, "Ben", approver);
    String personId = site.getPerson("Ben").id();
    Issuer first = site.createIssuer(null);
    Issuer second = site.createIssuer(null);
    first.replaceGrant(personId, null, null, Set.of(chapter), Set::of);
    second.replaceGrant(personId, null, null, Set.of(section), Set::of);
    site.addAll(first.listStatements()).addAll(second.listStatements());

    assertThat(site.getPerson("Ben").mayApprove(List.of(chapter, section))).isTrue();
    assertThat(site.getPerson("Ben").resolveScope(Set::of).roles()).containsExactly(Role.READER);
    Issuer issuer = site.createIssuer(null);
    issuer.replaceGrant(personId, null, AUTHOR, null, id -> List.of(chapter, id));
    site.addAll(issuer.listStatements()).setRoles(null, "Ben", approver);
    assertThat(site.getPerson("Ben").scope()).containsExactly(section);
  }

  @Test
  void signatureNamesTheAuthorOfAReleaseWhoseSiteHasNotRecordedTheKey() throws Exception {
    var key = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    String author = Attribution.appendSite(key.credential().createAttribution("Eve").encode(), 7);
    Release release = new Release(new Id(7, 1), "A", author, 1, 2, "", 0, MergeRules.FORMAT_4);
    assertThat(new SignedReleases(null, site.people).formatIssuer(release))
        .isEqualTo("Eve (unverified)");

    Statement signature =
        new PersonalSigner(site.people, site.getPerson("Ada"), key.credential(), key.key())
            .signClaim(new Claim.ReleaseSignature("A", 1, 2, ""));
    SignedReleases signed =
        new SignedReleases(null, site.addAll(List.of(signature.encoded())).people);

    assertThat(signed.formatIssuer(release)).isEqualTo("Ada");
    assertThat(signed.formatAuthor(release)).startsWith("Ada (verified on ");
  }

  @Test
  void publisherManagesAFormerPublisher() throws Exception {
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    site.addPerson(null, "Ben", PUBLISHER);
    Issuer renaming = site.createIssuer(null);
    renaming.replaceGrant(site.getPerson("Ben").id(), "Benjamin", null, null, Set::of);
    site.setRoles(null, "Ben", Set.of(Role.READER));
    site.addAll(renaming.listStatements()).setRoles(publisher, "Benjamin", AUTHOR);

    assertThat(site.getPerson("Benjamin").roles()).isEqualTo(AUTHOR);
  }

  @Test
  void invalidRenameHasNoEffectThroughALaterChangeOfRoles() throws Exception {
    var publisher = site.enrolKey(site.addPerson(null, "Eve", PUBLISHER));
    var key = site.enrolKey(site.addPerson(null, "Di", AUTHOR));
    String personId = site.getPerson("Di").id();
    Site offline = site.createCopy();
    site.setRoles(null, "Eve", AUTHOR);
    Issuer disputed = offline.createIssuer(publisher);
    disputed.replaceGrant(personId, "Di Invalid", null, null, Set::of);
    offline.addAll(disputed.listStatements()).setRoles(null, "Di Invalid", Set.of(Role.APPROVER));
    site.addAll(offline.statements);
    Statement approval =
        new PersonalSigner(site.people, site.getPerson("Di"), key.credential(), key.key())
            .signClaim(new Claim.Decisions(""));

    assertThat(site.people.isValid(approval)).isTrue();
    assertThat(site.people.getIssuerName(approval)).isEqualTo("Di");
    assertThat(site.getPerson("Di").disputedGrants()).hasSize(1);
    site.setRoles(null, "Di", Set.of(Role.APPROVER));
    assertThat(site.getPerson("Di").disputedGrants()).isEmpty();
  }

  @Test
  void renameNeitherSettlesADisputedRoleNorVoidsAnApprovalIfItIsDisputed() throws Exception {
    Set<Role> approver = Set.of(Role.READER, Role.APPROVER);
    var publisher = site.enrolKey(site.addPerson(null, "Ada", PUBLISHER));
    var key = site.enrolKey(site.addPerson(null, "Ben", approver));
    site.addPerson(null, "Cy", Set.of(Role.READER));
    Site offline = site.createCopy();
    site.setRoles(null, "Ada", AUTHOR);
    offline.setRoles(publisher, "Cy", approver);
    Issuer disputed = offline.createIssuer(publisher);
    disputed.replaceGrant(site.getPerson("Ben").id(), "Benjamin", null, null, Set::of);
    Issuer administrator = offline.addAll(disputed.listStatements()).createIssuer(null);
    administrator.replaceGrant(site.getPerson("Cy").id(), "Cyrus", null, null, Set::of);
    offline.addAll(administrator.listStatements());
    Statement approval =
        new PersonalSigner(
                offline.people, offline.getPerson("Benjamin"), key.credential(), key.key())
            .signClaim(new Claim.Decisions(""));
    site.addAll(offline.statements);

    assertThat(site.people.isValid(approval)).isTrue();
    assertThat(site.getPerson("Cyrus").roles()).containsExactly(Role.READER);
    assertThat(site.getPerson("Cyrus").disputedGrants()).hasSize(1);
    site.setRoles(null, "Cyrus", Set.of(Role.READER));
    assertThat(site.getPerson("Cyrus").disputedGrants()).isEmpty();
  }

  @Test
  void statementCannotHideADemotionBehindARename() throws Exception {
    var key = site.enrolKey(site.addPerson(null, "Ben", Set.of(Role.APPROVER)));
    UUID firstGrantId = site.getPerson("Ben").grants().getFirst().id();
    site.setRoles(null, "Ben", AUTHOR);
    Issuer issuer = site.createIssuer(null);
    issuer.replaceGrant(site.getPerson("Ben").id(), "Benjamin", null, null, Set::of);
    site.addAll(issuer.listStatements());
    Set<UUID> grantIds =
        Set.of(firstGrantId, Statement.decode(issuer.listStatements().getFirst()).id());

    assertThat(
            site.people.isValid(
                Statement.signClaim(
                    key.key(),
                    adminKey.getManualId(),
                    key.credential().id(),
                    grantIds,
                    new Claim.Decisions(""))))
        .isFalse();
  }

  @Test
  void narrowerScopeRetainsADecisionThatAlsoNamesAConcurrentRename() throws Exception {
    Id pumps = new Id(1, 1);
    Id valves = new Id(1, 2);
    var key = site.enrolKey(site.addPerson(null, "Ben", Set.of(Role.APPROVER)));
    String personId = site.getPerson("Ben").id();
    replaceScope(personId, Set.of(pumps));
    Issuer renaming = site.createIssuer(null);
    renaming.replaceGrant(personId, "Ben Holm", null, null, Set::of);
    replaceScope(personId, Set.of(pumps, valves));
    site.addAll(renaming.listStatements());
    Statement decision =
        new PersonalSigner(
                site.people, site.people.findPerson(personId), key.credential(), key.key())
            .signClaim(new Claim.Decisions(""));
    site.addAll(List.of(decision.encoded()));
    assertThat(site.people.isValidAt(decision, List.of(valves))).isTrue();

    replaceScope(personId, Set.of(pumps));

    assertThat(site.people.isValidAt(decision, List.of(valves))).isTrue();
  }

  private void replaceScope(String personId, Set<Id> scope) throws AccessException {
    Issuer issuer = site.createIssuer(null);
    issuer.replaceGrant(personId, null, null, scope, Set::of);
    site.addAll(issuer.listStatements());
  }

  @Test
  void enrolmentCancelsOnlyTheKeysOfItsDirectoryAndDevice() throws Exception {
    EnrolmentCode code = site.addPerson(null, "Ben", AUTHOR);
    var onCopy = code.enrolKey(site.people, "device", Set.of());
    var local = code.enrolKey(site.addAll(onCopy.statements()).people, "device", Set.of());
    var original = code.enrolKey(site.addAll(local.statements()).people, "original", Set.of());
    site.addAll(original.statements());

    Set<UUID> localIds = Set.of(local.credential().id(), original.credential().id());
    site.addAll(code.enrolKey(site.people, "device", localIds).statements());

    assertThat(site.people.isActive(original.credential())).isTrue();
    assertThat(site.people.isActive(onCopy.credential())).isTrue();
    assertThat(site.people.isActive(local.credential())).isFalse();
    site.cancelCredential(null, onCopy.credential().id());
    assertThat(List.of(local, onCopy))
        .map(each -> new Attribution("Ben", each.credential().getShortId(), "d").encode())
        .map(site.people::formatAuthor)
        .containsExactly("Ben (verified on d)", "Ben (verified on d) (key since cancelled)");
  }
}
