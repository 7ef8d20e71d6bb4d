import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.*;

class SetQuota {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      var entity = new ClientQuotaEntity(Map.of("client-id", "export"));
      var rate = new ClientQuotaAlteration.Op("producer_byte_rate", 524_288.0);
      admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(rate)))).all().get();
    }
  }
}
