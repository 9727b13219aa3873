// `seawall check`: is this machine ready to run the node of a profile?
#include "announce/bird_config.hpp"
#include "base/error.hpp"
#include "base/process.hpp"
#include "cli/check_access.hpp"
#include "cli/check_ledger.hpp"
#include "cli/commands.hpp"
#include "filter/preflight.hpp"
#include "gateway/supervisor/certificate_flaws.hpp"
#include "gateway/supervisor/resolver.hpp"
#include "gateway/supervisor/setup.hpp"
#include "identity/account_key.hpp"
#include "identity/profile.hpp"
#include "ledger/keys/keyring.hpp"
#include "proxy/hiding/exposure.hpp"
#include "proxy/tls/certificates.hpp"

namespace seawall::cli {
namespace {

using filter::Finding;
using Level = Finding::Level;

bool daemon_answers(const Context& context) {
  try {
    return context.call_local("GET", "/v1/node").is_object();
  } catch (const Error&) {
    return false;
  }
}

Finding check_installed(const std::string& program, const std::string& package) {
  try {
    run_checked({{program, "--version"}});
    return {Level::ok, program, "it is installed"};
  } catch (const Error& error) {
    return {Level::error, program, error.what(), "apt install " + package};
  }
}

/// The same reading that the gateway will do, so that a wrong file shows before a restart.
Finding check_service(const identity::Profile& profile, const config::Service& service) {
  std::optional<proxy::Validity> validity;
  std::optional<std::time_t> list_due;
  std::string flaw;
  try {
    gateway::TlsContexts contexts;
    const auto loaded = gateway::load_service(profile.mesh, service, profile.folder, contexts);
    list_due = proxy::first_update(proxy::read_revocation_lists(loaded.client_ca(), "the CA file"));
    if (service.tls) {
      const auto keys = proxy::read_certified_keys(loaded.certificate(), loaded.key());
      validity = proxy::validity_of(keys);
      flaw = gateway::CertificateFlaws(keys, loaded).first();
    }
  } catch (const Error& error) {
    return {Level::error, service.name, error.what(), "install the PEM files that mesh.toml names"};
  }
  if (service.protocol == config::Protocol::tcp)
    return {Level::ok, service.name, "it is passed through unopened"};
  if (!validity) return {Level::ok, service.name, "it is served as plain HTTP"};
  const std::chrono::seconds left(validity->expiry - std::time(nullptr));
  const std::string remedy = fmt::format("replace {}, and reload", service.tls->certificate.string());
  if (!flaw.empty()) return {Level::error, service.name, "its certificate " + flaw, remedy};
  if (list_due && *list_due < std::time(nullptr)) {
    return {Level::warning, service.name, "a revocation list is out of date, though still enforced",
            fmt::format("put the newest in {}, and reload",
                        service.tls->client_ca.value_or("former_client_ca").string())};
  }
  const std::string text = left >= 48h ? fmt::format("its certificate is good for {} more days", left / 24h)
                                       : fmt::format("its certificate is good for {} more hours", left / 1h);
  return std::time(nullptr) >= validity->overdue ? Finding{Level::warning, service.name, text, remedy}
                                                 : Finding{Level::ok, service.name, text};
}

Finding check_name(const config::MeshConfig& mesh, const config::Origin& origin, const std::string& service,
                   const std::string& name) {
  try {
    const std::set<IpAddress> addresses = gateway::look_up(name);
    gateway::require_outside(mesh.prefixes, name, addresses);
    const auto exposes = [&](const IpAddress& address) { return proxy::exposes(origin, address); };
    if (const auto exposed = std::ranges::find_if(addresses, exposes); exposed != addresses.end()) {
      return {std::ranges::all_of(addresses, exposes) ? Level::error : Level::warning, service,
              fmt::format("{} has the public address {}, which gets no requests", name, exposed->to_string()),
              proxy::explain_exposure(*exposed)};
    }
    return {Level::ok, service, fmt::format("{} is at {}", name, gateway::to_string(addresses))};
  } catch (const Error& error) {
    return {Level::error, service, error.what(),
            "give the application's own address that name in DNS or /etc/hosts"};
  }
}

std::vector<Finding> check_passwords(const config::Machine& site) {
  try {
    announce::check_passwords(site);
    return {};
  } catch (const Error& error) {
    return {{Level::error, "bgp", error.what(), "put the session's password in that file"}};
  }
}

std::vector<Finding> check_ledger_key(const identity::Profile& profile) {
  try {
    ledger::Keyring::load(profile.folder / identity::files::kLedgerKey);
    identity::read_account_key(profile.folder);
    return {};
  } catch (const Error& error) {
    return {{Level::error, "ledger", error.what(), "install this gateway's whole profile"}};
  }
}

/// Other users may be denied what the gateway is allowed.
std::vector<Finding> check_namespaces() {
  try {
    if (::geteuid() == 0) run_checked({{"unshare", "--user", "--net", "true"}});
    return {};
  } catch (const Error& error) {
    return {{Level::error, "kernel", fmt::format("a shard cannot make its namespaces: {}", error.what()),
             "raise user.max_user_namespaces and user.max_net_namespaces with sysctl"}};
  }
}

/// Routers keep sending a dead machine its share until they notice.
std::vector<Finding> check_siblings(const config::Site& site) {
  if (site.machines.size() == 1) return {};
  std::vector<Finding> findings = {
      {Level::ok, "site",
       fmt::format("one of {} machines at {}, each for {:g} Gbit/s and {:.3g} Mpps", site.machines.size(),
                   site.name, site.gbps_with(1), site.mpps_with(1))}};
  for (const config::Neighbour& neighbour : site.neighbours) {
    if (neighbour.bgp.bfd) continue;
    findings.push_back({Level::warning, neighbour.name,
                        fmt::format("without BFD, it sends packets to a dead machine for up to {} s",
                                    neighbour.bgp.hold_time_s),
                        "set bfd = true for this neighbour in mesh.toml, and turn BFD on at the router"});
  }
  return findings;
}

std::vector<Finding> check_machine(const Context& context) {
  const auto profile = identity::Profile::load(context.directories.config);
  const config::MeshConfig& mesh = profile.mesh;
  std::vector<Finding> findings = {
      {Level::ok, "config",
       fmt::format("{} is a {} of {}", profile.self.name, config::to_string(profile.self.role), mesh.name)}};
  const auto add = [&](const std::vector<Finding>& more) {
    findings.insert(findings.end(), more.begin(), more.end());
  };

  const config::Member* self = mesh.find_member(config::node_id(profile.self.name));
  if (self == nullptr) return findings;
  add(check_access(profile, *self));
  add(filter::check_backhaul(*self));
  add(check_ledger(mesh, self->id, measure_ledger_room(context.directories.state)));
  if (self->role == config::Role::controller) add({check_installed("etcd", "etcd-server")});
  if (self->role == config::Role::site) {
    add({check_installed("bird", "bird2"), check_installed("nft", "nftables")});
    const config::Machine& machine = *mesh.find_machine(self->id);
    add(check_siblings(*mesh.find_site(machine.site)));
    add(check_passwords(machine));
    add(filter::check_site(mesh, machine, daemon_answers(context)));
  }
  if (self->role != config::Role::gateway) return findings;
  add(check_namespaces());
  add(check_ledger_key(profile));
  const config::Origin& origin = *mesh.find_origin(mesh.find_gateway(self->id)->origin);
  for (const auto& service : mesh.services) {
    add({check_service(profile, service)});
    for (const config::Application& application : origin.applications.at(service.name)) {
      if (const auto* name = std::get_if<std::string>(&application.host))
        add({check_name(mesh, origin, service.name, *name)});
    }
  }
  return findings;
}

const char* name_of(Level level) {
  return std::array{"ok", "warning", "error"}.at(static_cast<size_t>(level));
}

void check(const Context& context) {
  const std::vector<Finding> findings = check_machine(context);
  const bool is_ready = std::ranges::count(findings, Level::error, &Finding::level) == 0;
  http::Json list = http::Json::array();
  for (const Finding& finding : findings) {
    list.push_back({{"level", name_of(finding.level)},
                    {"subject", finding.subject},
                    {"text", finding.text},
                    {"remedy", finding.remedy}});
  }
  context.print({{"ready", is_ready}, {"findings", list}}, [&] {
    for (const Finding& finding : findings) {
      fmt::print("{:8} {}: {}\n", name_of(finding.level), finding.subject, finding.text);
      if (!finding.remedy.empty()) fmt::print("{:8} remedy: {}\n", "", finding.remedy);
    }
  });
  if (!is_ready) throw CLI::RuntimeError(1);
}

}  // namespace

void add_check_command(CLI::App& app, Context& context) {
  app.add_subcommand("check", "Check this machine's config, interfaces and kernel, and print remedies")
      ->callback([&context] { check(context); });
}

}  // namespace seawall::cli
