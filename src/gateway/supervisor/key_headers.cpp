#include "gateway/supervisor/key_headers.hpp"

#include "base/error.hpp"
#include "config/key_scope.hpp"
#include "proxy/http/request.hpp"

namespace seawall::gateway {

void check_key_headers(const config::MeshConfig& mesh, const config::Service& service) {
  const config::KeySettings keys = config::key_settings(mesh, service.name);
  if (!keys.ledger) return;
  const config::KeyScope scope = config::key_scopes(mesh, service).front();
  proxy::Sender sender;
  if (scope.has_subject) sender.certificate.emplace();
  std::vector<std::string> names = config::key_fields_of(keys);
  names.insert(names.end(), scope.account_fields.begin(), scope.account_fields.end());
  for (const std::string& name : names) {
    proxy::Head head;
    head.method = "POST";
    head.target = "/";
    head.set("Host", "a");
    head.set(name, "a");
    if (!proxy::prepare_request(head, sender) && head.find(name) != nullptr) continue;
    throw InputError(
        "the gateway removes the header {} from requests, so it cannot hold a key or an account of {}. Have "
        "its "
        "value sent under another name, and put that in account_header or key_headers",
        name, service.name);
  }
}

}  // namespace seawall::gateway
