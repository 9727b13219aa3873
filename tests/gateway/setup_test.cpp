#include "gateway/supervisor/setup.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "proxy/worker/context.hpp"
#include "tests/proxy_support/peers.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

proxy::wire::Setup setup_with(const std::string& settings) {
  const LoopbackMesh mesh({.extra_toml = settings});
  const node::Node node(config::Role::gateway, mesh.directories("gateway-0"));
  const gateway::LoadedSetup loaded = gateway::load_setup(node.profile(), node.directories().state);
  if (!loaded.log_error.empty()) throw Error("{}", loaded.log_error);
  return loaded.setup;
}

void load(const std::string& certificate, const std::string& key) {
  proxy::TlsContext::for_clients(certificate, key, "", std::string(proxy::kTicketKeyBytes, 't'));
}

TEST(GatewaySetup, HidesGatewaysAndApplicationsAndWhatTheOperatorAdds) {
  const auto setup =
      setup_with("[gateway]\nhidden_addresses = ['10.20.0.9']\n[gateway.service.api]\nhealth_path = '/up'\n");
  EXPECT_THAT(setup.hidden_addresses(), testing::UnorderedElementsAre("127.0.0.1", "10.20.0.9"));
  EXPECT_THAT(setup.outside_addresses(), testing::ElementsAre(testing::StartsWith("127.")));
  EXPECT_EQ(setup.services(0).health_path(), "/up");
}

TEST(GatewaySetup, AServicesAccountFieldsReplaceTheGateways) {
  const std::string common = "[gateway]\naccount_header = 'X-Merchant'\n[gateway.service.api]\n";
  EXPECT_THAT(setup_with(common).services(0).keys().account_fields(), testing::ElementsAre("x-merchant"));
  EXPECT_THAT(setup_with(common + "account_header = ['A', 'B']\n").services(0).keys().account_fields(),
              testing::ElementsAre("a", "b"));
  EXPECT_THAT(setup_with(common + "account_header = []\n").services(0).keys().account_fields(),
              testing::IsEmpty());
}

TEST(GatewaySetup, NamesWhatIsWrong) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[gateway.service.apo]\n", "apo"},
      {"[gateway.service.api]\nhealth_path = \"/a\\r\\nX: y\"\n", "without spaces"},
      {"[gateway.service.api]\ntls_ca = 'ca.pem'\n", "needs tls_name"},
      {"[gateway.service.api]\ntls_name = 'app'\ntls_ca = 'absent.pem'\n", "absent.pem"},
      {"[gateway.service.api]\ntls_name = 'app'\ntls_ca = 'mesh.toml'\n", "service api: the CA file is not"},
      {"[gateway.service.api]\nhealth_host = 'a.example'\n", "needs health_path"},
      {"[gateway.service.api]\nkey_headers = []\n", "ledger = false"},
      {"[gateway.service.api]\nkey_headers = 'A, B'\n", "a header's name alone"},
      {"[gateway.service.api]\naccount_header = 'X-Shop'\nvarying_headers = ['x-shop']\n", "named already"},
      {"[gateway.service.api]\nvarying_headers = ['authorization']\n", "read its answer"},
      {"[gateway.service.api]\ndeclining_statuses = [200]\n", "300"},
      {"[gateway.service.api]\ndeclining_statuses = ['5xx']\n", "503 with Retry-After"},
      {"[gateway]\naccess_log = 'absent/log'\n", "access log"},
  };
  for (const auto& [settings, message] : cases) {
    EXPECT_THAT([&] { setup_with(settings); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

TEST(GatewaySetup, TakesPemFilesAsPeopleSaveThem) {
  const Identity identity("pay.example");
  const std::string both = identity.key + identity.certificate;
  for (const std::string& text : {both, "\xEF\xBB\xBF" + both, absl::StrReplaceAll(both, {{"\n", "\r\n"}}),
                                  "Bag Attributes\n\n" + both + "\n\n", both.substr(0, both.size() - 1)}) {
    EXPECT_NO_THROW(load(text, text)) << text.substr(0, 20);
  }
}

TEST(GatewaySetup, RefusesACutChainAndAStrangersKey) {
  const Identity identity("pay.example");
  const std::string cut = identity.certificate + identity.certificate.substr(0, 200);
  EXPECT_THAT([&] { load(cut, identity.key); }, ThrowsMessage<InputError>(HasSubstr("not a list of PEM")));
  EXPECT_THAT([&] { load(identity.certificate, Identity("other").key); },
              ThrowsMessage<InputError>(HasSubstr("does not belong")));
}

}  // namespace
}  // namespace seawall::test
