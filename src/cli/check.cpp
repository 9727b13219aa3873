// `seawall check`: is this machine ready to run the node of a profile?
#include "base/error.hpp"
#include "base/process.hpp"
#include "cli/commands.hpp"
#include "filter/preflight.hpp"
#include "identity/profile.hpp"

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

/// The same reading that the gateway will do, so that a wrong key shows before a restart.
Finding check_service_files(const config::Service& service) {
  try {
    const auto certificate = identity::read_certificate(service.tls->certificate);
    if (X509_check_private_key(certificate.get(), identity::read_key(service.tls->key).get()) != 1) {
      throw Error("{} is not the key of {}", service.tls->key.string(), service.tls->certificate.string());
    }
    if (X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0) {
      throw Error("{} has expired", service.tls->certificate.string());
    }
    return {Level::ok, service.name, "its certificate and key are good"};
  } catch (const Error& error) {
    return {Level::error, service.name, error.what(),
            "install the service's certificate and key at those paths"};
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
  add(filter::check_backhaul(*self));
  if (self->role == config::Role::controller) add({check_installed("etcd", "etcd-server")});
  if (self->role == config::Role::site) {
    add({check_installed("bird", "bird2")});
    add(filter::check_site(mesh, *mesh.find_site(self->id), daemon_answers(context)));
  }
  for (const auto& service : mesh.services) {
    if (self->role == config::Role::gateway && service.tls) add({check_service_files(service)});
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
