#include <fmt/format.h>

#include "cli/commands.hpp"
#include "config/key_scope.hpp"
#include "gateway/supervisor/key_headers.hpp"
#include "identity/profile.hpp"
#include "identity/provision.hpp"
#include "ledger/keys/keyring.hpp"
#include "proxy/hiding/exposure.hpp"

namespace seawall::cli {
namespace {

/// Gateways check what names resolve to.
void check_applications_are_private(const config::Origin& origin) {
  for (const auto& [service, applications] : origin.applications) {
    for (const config::Application& application : applications) {
      const auto* address = std::get_if<IpAddress>(&application.host);
      if (address == nullptr || !proxy::exposes(origin, *address)) continue;
      throw InputError("the origin {} has an application of {} at the public address {}. {}", origin.name,
                       service, address->to_string(), proxy::explain_exposure(*address));
    }
  }
}

void print_dark_prefixes(const config::MeshConfig& mesh) {
  for (const Prefix& prefix : mesh.prefixes) {
    fmt::print(
        "Once the mesh is founded, sites announce all of {}. Whatever else uses it then goes dark, since "
        "they pass only TCP to the services.\n",
        prefix.to_string());
  }
}

}  // namespace

void add_init_command(CLI::App& app, Context& context) {
  struct Options {
    Path description;
    Path out;
    std::vector<std::string> renew;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* init =
      app.add_subcommand("init", "Turn a description of the mesh into a profile for each node and user");
  init->add_option("file", options->description, "The mesh, in TOML")->required();
  init->add_option("--out", options->out, "Where the profiles go; use the same folder every time")
      ->type_name("DIR")
      ->required();
  init->add_option("--renew", options->renew, "Replace this holder's certificate, and revoke the old one")
      ->type_name("NAME");
  init->callback([&context, options] {
    const std::string text = read_file(options->description);
    const config::MeshConfig mesh = config::parse_mesh_config(text, options->description);
    config::check_families_share_keys(mesh);
    for (const config::Service& service : mesh.services) gateway::check_key_headers(mesh, service);
    for (const config::Origin& origin : mesh.origins) check_applications_are_private(origin);
    if (const Path key = options->out / identity::kAuthorityFolder / identity::files::kLedgerKey; exists(key))
      ledger::Keyring::load(key);
    const auto result = identity::provision_from(text, options->description, options->out,
                                                 {options->renew.begin(), options->renew.end()});
    context.print(
        {{"profiles", result.profile_count},
         {"config", result.fingerprint},
         {"new_mesh", result.is_new_mesh},
         {"issued", result.issued},
         {"revoked", result.revoked}},
        [&] {
          fmt::print("Wrote {} profiles to {}, with config {}.\n", result.profile_count,
                     options->out.string(), result.fingerprint);
          if (result.is_new_mesh)
            fmt::print(
                "This is a new mesh, with its own authority. Run `seawall found` once its controllers are "
                "up.\n"
                "To change a running mesh instead, give its folder as --out.\n");
          if (!result.issued.empty()) fmt::print("New certificates: {}\n", fmt::join(result.issued, ", "));
          if (!result.revoked.empty()) fmt::print("Revoked: {}\n", fmt::join(result.revoked, ", "));
          if (result.is_new_mesh) print_dark_prefixes(mesh);
          fmt::print("Copy each node's profile to its /etc/seawall, then start or reload the node.\n");
        });
  });
}

}  // namespace seawall::cli
