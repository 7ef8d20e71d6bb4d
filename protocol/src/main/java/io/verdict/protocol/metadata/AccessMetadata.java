package io.verdict.protocol.metadata;

import io.verdict.protocol.metadata.MetadataDelta.AccessChange;
import io.verdict.protocol.metadata.MetadataDelta.AddAcls;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveAcls;
import io.verdict.protocol.metadata.MetadataDelta.RemoveVerifier;
import io.verdict.protocol.metadata.MetadataDelta.SetVerifier;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The ACLs and SCRAM verifiers in the metadata, oldest first. A client's copy is always empty. */
public final class AccessMetadata {
  private final Set<Acl> acls = new LinkedHashSet<>();
  private final Map<ScramUser, ScramVerifier> verifiers = new LinkedHashMap<>();
  private long changeCount;

  AccessMetadata() {}

  public Set<Acl> getAcls() {
    return Collections.unmodifiableSet(acls);
  }

  public Map<ScramUser, ScramVerifier> getVerifiers() {
    return Collections.unmodifiableMap(verifiers);
  }

  /** Returns a number that grows with every change, so that caches can be validated. */
  public long getChangeCount() {
    return changeCount;
  }

  void applyChange(AccessChange change) {
    changeCount++;
    if (change instanceof AddAcls add) {
      acls.addAll(add.acls());
    } else if (change instanceof RemoveAcls remove) {
      remove.acls().forEach(acls::remove);
    } else if (change instanceof SetVerifier set) {
      verifiers.put(set.verifier().user(), set.verifier());
    } else {
      verifiers.remove(((RemoveVerifier) change).user());
    }
  }

  void clear() {
    changeCount++;
    acls.clear();
    verifiers.clear();
  }

  void appendSnapshot(List<Change> changes) {
    if (!acls.isEmpty()) {
      changes.add(new AddAcls(List.copyOf(acls)));
    }
    verifiers.values().forEach(verifier -> changes.add(new SetVerifier(verifier)));
  }
}
