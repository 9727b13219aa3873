#include <fmt/format.h>

#include <thread>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "identity/founding_permit.hpp"
#include "identity/profile.hpp"
#include "store/founding.hpp"

namespace seawall::cli {
namespace {

/// Waits until the controllers either hold a store or are all blank, and returns whether they hold one.
bool await_controllers(Context& context, Duration limit) {
  for (const Instant start = Clock::now();; std::this_thread::sleep_for(100ms)) {
    std::string obstacle;
    try {
      const http::Json founding = context.call("GET", store::kFoundingPath);
      const std::string state = founding.at("state");
      if (state == "founded" || state == "blank") return state == "founded";
      const std::string awaited = founding.at("waits_for");
      obstacle = awaited.empty() ? "the store has not started; see the controllers' logs"
                                 : "a controller has no store, and waits for " + awaited;
    } catch (const InputError&) {
      throw;
    } catch (const Error& error) {
      obstacle = error.what();
    }
    if (Clock::now() - start > limit) throw Error("after {:.0f} s, {}", to_seconds(limit), obstacle);
  }
}

/// Returns false if the mesh had a store already.
bool found_mesh(Context& context, bool force, Duration limit) {
  // The controllers would say so only after the permit was used up.
  if (const auto self = identity::Profile::load(context.directories.config).self;
      self.role == config::Role::reader)
    throw InputError("{} may only read", self.name);
  const bool has_store = await_controllers(context, limit);
  const identity::FoundingPermit permit(canonical(context.directories.config).parent_path());
  // Before the order, so that no crash leaves a founded mesh with a permit.
  if (permit.is_valid()) {
    permit.use_up();
  } else if (!has_store && !force) {
    throw InputError(
        "every controller's disk is blank, but {}. If the store is lost for good, `seawall found --force` "
        "starts "
        "an empty one",
        permit.explain());
  }
  if (has_store) return false;
  context.call("POST", store::kFoundingPath, {}, {{force ? "force" : "new_mesh", true}});
  if (!await_controllers(context, limit))
    throw Error("a controller left before the store was founded; run `seawall found --force`");
  return true;
}

}  // namespace

void add_found_command(CLI::App& app, Context& context) {
  CLI::App* found = app.add_subcommand("found", "Start a new mesh's store, once its controllers are running");
  const CLI::Option* force = found->add_flag("--force")->description(
      "Start an empty store in place of one that is lost. A store that a controller holds is never replaced");
  const CLI::Option* wait = found->add_option("--wait", "How long to wait for the controllers")
                                ->type_name("SECONDS")
                                ->check(CLI::Range(1, 3600))
                                ->default_val(120);
  found->callback([&context, force, wait] {
    const bool is_forced = force->as<bool>();
    const bool changed = found_mesh(context, is_forced, 1s * wait->as<int>());
    context.print({{"changed", changed}}, [&] {
      if (!changed) return fmt::print("The mesh is already founded. Nothing has changed.\n");
      if (!is_forced) return fmt::print("Founded the mesh.\n");
      fmt::print(
          "Founded an empty store. Restore the rules and the plan from your backups.\n"
          "If the gateways have lost the ledger too, requests with a key are refused for one retention; see "
          "`seawall ledger status`.\n");
    });
  });
}

}  // namespace seawall::cli
