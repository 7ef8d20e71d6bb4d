package io.verdict.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.time.Instant;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The package dependency rules. Maven enforces those between modules. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.verdict");

  private static final DescribedPredicate<JavaClass> SERVICES =
      resideInAnyPackage("..server.controller..", "..server.coordinator..", "..server.partition..");
  private static final DescribedPredicate<JavaClass> REPLICATION =
      resideInAnyPackage("..server.raft..", "..server.wal..");

  @Test
  void keepsReplicationIndependentOfTransactions() {
    noClasses()
        .that(REPLICATION)
        .should()
        .dependOnClassesThat(SERVICES.or(resideInAPackage("..protocol.transaction..")))
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller", "coordinator", "partition"})
  void keepsServicesIndependentOfEachOther(String service) {
    String servicePackage = "..server." + service + "..";
    noClasses()
        .that(SERVICES)
        .and()
        .resideOutsideOfPackage(servicePackage)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(servicePackage)
        .check(CLASSES);
  }

  @Test
  void confinesKafkaRequestTypes() {
    noClasses()
        .that()
        .resideInAnyPackage("io.verdict.server..", "io.verdict.client..")
        .and()
        .resideOutsideOfPackages("..server.kafka..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.apache.kafka.common.requests..", "org.apache.kafka.common.message..")
        .check(CLASSES);
  }

  @Test
  void confinesTheClientLibraryToHttpAndHealth() {
    noClasses()
        .that()
        .resideInAPackage("io.verdict.server..")
        .and()
        .resideOutsideOfPackages("..server.http..", "..server.health..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.verdict.client..", "io.netty.handler.codec.http..", "io.prometheus..")
        .check(CLASSES);
  }

  @Test
  void keepsServerPackagesFreeOfCycles() {
    slices().assignedFrom(new ServerComponents()).should().beFreeOfCycles().check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "kafka.group", "partition", "raft"})
  void keepsSubpackagesFreeOfCycles(String component) {
    checkSubpackagesAreFreeOfCycles(component);
  }

  @Test
  void keepsStateMachinesDeterministic() {
    noClasses()
        .that(
            SERVICES
                .or(REPLICATION)
                .or(
                    resideInAnyPackage(
                        "..protocol.cluster..", "..protocol.routing..", "..testkit.simulator..")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty.channel..", "..protocol.netty..")
        .check(CLASSES);
  }

  @Test
  void marksEveryPackageForNullnessChecks() {
    assertThat(
            CLASSES.stream()
                .map(JavaClass::getPackage)
                .distinct()
                .filter(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class)))
        .isEmpty();
  }

  private static void checkSubpackagesAreFreeOfCycles(String component) {
    slices()
        .matching("io.verdict.server." + component + ".(*)..")
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
  }

  /** Makes each server package a slice, but joins the subpackages of the large components. */
  private static final class ServerComponents implements SliceAssignment {
    private static final Pattern COMPONENT =
        Pattern.compile("io\\.verdict\\.server\\.(partition|raft|coordinator|kafka\\.group|.+)");

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
      Matcher matcher = COMPONENT.matcher(javaClass.getPackageName());
      return matcher.lookingAt() ? SliceIdentifier.of(matcher.group(1)) : SliceIdentifier.ignore();
    }

    @Override
    public String getDescription() {
      return "server components";
    }
  }
}
