package io.verdict.server.controller;

import com.google.common.base.CharMatcher;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AccessMetadata;
import io.verdict.protocol.metadata.AdminOperation.AccessOperation;
import io.verdict.protocol.metadata.AdminOperation.CreateAcls;
import io.verdict.protocol.metadata.AdminOperation.DeleteAcls;
import io.verdict.protocol.metadata.AdminOperation.DeleteUser;
import io.verdict.protocol.metadata.AdminOperation.SetUser;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ScramUser;
import io.verdict.server.controller.AdminValidator.Rejection;

/** Validates changes to ACLs and SCRAM users. */
final class AccessValidator {
  static final int MAX_ACL_COUNT = 10_000;
  static final int MAX_VERIFIER_COUNT = 2_000;

  private AccessValidator() {}

  static MetadataDelta.Change createChange(AccessMetadata access, AccessOperation operation)
      throws Rejection {
    if (operation instanceof CreateAcls create) {
      long addedCount =
          create.acls().stream().distinct().filter(acl -> !access.getAcls().contains(acl)).count();
      AdminValidator.checkLimit("ACLs", access.getAcls().size() + addedCount, MAX_ACL_COUNT);
      return new MetadataDelta.AddAcls(create.acls());
    } else if (operation instanceof DeleteAcls delete) {
      // A mistyped revocation must not appear to have succeeded.
      for (Acl acl : delete.acls()) {
        if (!access.getAcls().contains(acl)) {
          throw new Rejection(ErrorCode.INVALID_REQUEST, acl + " does not exist");
        }
      }
      return new MetadataDelta.RemoveAcls(delete.acls());
    } else if (operation instanceof SetUser set) {
      if (!access.getVerifiers().containsKey(set.verifier().user())) {
        // Kafka's SCRAM parser rejects the login of any other name.
        if (!CharMatcher.ascii().matchesAllOf(set.verifier().user().name())) {
          throw new Rejection(
              ErrorCode.INVALID_REQUEST, "A SCRAM user name may have only ASCII characters");
        }
        AdminValidator.checkLimit(
            "SCRAM users", access.getVerifiers().size() + 1L, MAX_VERIFIER_COUNT);
      }
      return new MetadataDelta.SetVerifier(set.verifier());
    }
    ScramUser user = ((DeleteUser) operation).user();
    if (!access.getVerifiers().containsKey(user)) {
      throw new Rejection(ErrorCode.INVALID_REQUEST, user + " does not exist");
    }
    return new MetadataDelta.RemoveVerifier(user);
  }
}
