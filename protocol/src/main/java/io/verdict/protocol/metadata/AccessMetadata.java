package io.verdict.protocol.metadata;

import io.verdict.protocol.metadata.MetadataDelta.AccessChange;
import io.verdict.protocol.metadata.MetadataDelta.AddAcls;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveAcls;
import io.verdict.protocol.metadata.MetadataDelta.RemoveVerifier;
import io.verdict.protocol.metadata.MetadataDelta.SetQuotas;
import io.verdict.protocol.metadata.MetadataDelta.SetVerifier;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The ACLs, SCRAM verifiers and quotas in the metadata, oldest first. A client's copy is always
 * empty.
 */
public final class AccessMetadata {
  private final Set<Acl> acls = new LinkedHashSet<>();
  private final Map<ScramUser, ScramVerifier> verifiers = new LinkedHashMap<>();
  private final Map<ScramUser, Long> creationNumbers = new HashMap<>();
  private final Map<QuotaEntity, Map<String, Long>> quotas = new LinkedHashMap<>();

  /** The verifiers that preceded the latest snapshot, less those that it has restored. */
  private Map<ScramUser, ScramVerifier> replacedVerifiers = new HashMap<>();

  private long changeCount;

  AccessMetadata() {}

  public Set<Acl> getAcls() {
    return Collections.unmodifiableSet(acls);
  }

  public Map<ScramUser, ScramVerifier> getVerifiers() {
    return Collections.unmodifiableMap(verifiers);
  }

  /** Returns each entity's bytes per second, by the quota's name. */
  public Map<QuotaEntity, Map<String, Long>> getQuotas() {
    return Collections.unmodifiableMap(quotas);
  }

  /** Returns a number that grows with every change, so that caches can be validated. */
  public long getChangeCount() {
    return changeCount;
  }

  /**
   * Returns a local number that changes when {@code user} is deleted, but not with its password. A
   * snapshot with another password changes it too, since it may hide a deletion.
   */
  public long getCreationNumber(ScramUser user) {
    return verifiers.containsKey(user) ? creationNumbers.getOrDefault(user, 0L) : 0;
  }

  void applyChange(AccessChange change) {
    changeCount++;
    if (change instanceof AddAcls add) {
      acls.addAll(add.acls());
    } else if (change instanceof RemoveAcls remove) {
      remove.acls().forEach(acls::remove);
    } else if (change instanceof SetQuotas set) {
      quotas.compute(set.entity(), (entity, former) -> set.rates().isEmpty() ? null : set.rates());
    } else if (change instanceof SetVerifier set) {
      ScramUser user = set.verifier().user();
      if (verifiers.put(user, set.verifier()) == null
          && !set.verifier().hasSameKey(replacedVerifiers.remove(user))) {
        creationNumbers.put(user, changeCount);
      }
    } else {
      ScramUser user = ((RemoveVerifier) change).user();
      verifiers.remove(user);
      creationNumbers.remove(user);
    }
  }

  void clear() {
    changeCount++;
    acls.clear();
    quotas.clear();
    creationNumbers.keySet().retainAll(verifiers.keySet());
    replacedVerifiers = new HashMap<>(verifiers);
    verifiers.clear();
  }

  void appendSnapshot(List<Change> changes) {
    if (!acls.isEmpty()) {
      changes.add(new AddAcls(List.copyOf(acls)));
    }
    verifiers.values().forEach(verifier -> changes.add(new SetVerifier(verifier)));
    quotas.forEach((entity, rates) -> changes.add(new SetQuotas(entity, rates)));
  }
}
