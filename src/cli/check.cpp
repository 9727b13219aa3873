// `seawall check`: is this machine ready to run the node of a profile?
#include "announce/bird_config.hpp"
#include "base/error.hpp"
#include "base/process.hpp"
#include "cli/check_access.hpp"
#include "cli/check_ledger.hpp"
#include "cli/commands.hpp"
#include "filter/preflight.hpp"
#include "gateway/setup.hpp"
#include "identity/profile.hpp"
#include "ledger/keyring.hpp"
#include "proxy/io/certificates.hpp"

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
  std::optional<std::time_t> expiry;
  std::optional<std::time_t> list_due;
  try {
    const auto loaded = gateway::load_service(profile.mesh, service, profile.folder);
    expiry = gateway::expiry_of(loaded);
    list_due = proxy::first_update(proxy::read_revocation_lists(loaded.client_ca(), "the CA file"));
  } catch (const Error& error) {
    return {Level::error, service.name, error.what(), "install the PEM files that mesh.toml names"};
  }
  if (!expiry) return {Level::ok, service.name, "it is served as plain HTTP"};
  constexpr int kNoticeDays = 14;
  const std::chrono::seconds left(*expiry - std::time(nullptr));
  const auto days = left / 24h;
  const std::string remedy = fmt::format("replace {}, and reload", service.tls->certificate.string());
  if (left < 0s) return {Level::error, service.name, "its certificate has expired, or an issuer's", remedy};
  if (list_due && *list_due < std::time(nullptr)) {
    return {Level::warning, service.name, "a revocation list is out of date, though still enforced",
            fmt::format("put the newest in {}, and reload",
                        service.tls->client_ca.value_or("former_client_ca").string())};
  }
  const std::string text = fmt::format("its certificate is good for {} more days", days);
  return days < kNoticeDays ? Finding{Level::warning, service.name, text, remedy}
                            : Finding{Level::ok, service.name, text};
}

std::vector<Finding> check_passwords(const config::Site& site) {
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
    return {};
  } catch (const Error& error) {
    return {{Level::error, "ledger", error.what(), "install this gateway's whole profile"}};
  }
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
    add(check_passwords(*mesh.find_site(self->id)));
    add(filter::check_site(mesh, *mesh.find_site(self->id), daemon_answers(context)));
  }
  if (self->role == config::Role::gateway) {
    add(check_ledger_key(profile));
    for (const auto& service : mesh.services) add({check_service(profile, service)});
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
