import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.resource.*;

/** Arguments: the servers and an ACL count. Creates those ACLs, and then one more every 5 s for 50 s. */
public class CreateAcls {
  public static void main(String[] arguments) throws Exception {
    int aclCount = Integer.parseInt(arguments[1]);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      for (int index = 0; index < aclCount; index += 500) {
        admin.createAcls(IntStream.range(index, index + 500).mapToObj(CreateAcls::createAcl).toList()).all().get();
      }
      for (int index = aclCount; index < aclCount + 10; index++) {
        admin.createAcls(List.of(createAcl(index))).all().get();
        Thread.sleep(5000);
      }
    }
  }

  private static AclBinding createAcl(int index) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "production.payments.tenant-" + index + ".checkout-events.v1", PatternType.LITERAL),
        new AccessControlEntry(
            "User:CN=checkout-" + index + ".payments.example.com,OU=Platform Engineering,O=Example Corporation,L=Amsterdam,C=NL",
            "*", AclOperation.READ, AclPermissionType.ALLOW));
  }
}
