#include <fmt/format.h>
#include <unistd.h>

#include "announce/keeper.hpp"
#include "cli/commands.hpp"
#include "cli/daemon_log.hpp"
#include "controller/controller.hpp"
#include "gateway/gateway.hpp"
#include "site/site.hpp"

namespace seawall::cli {
namespace {

CLI::App* add_daemon(CLI::App& app, const std::string& name, const std::string& description) {
  return app.add_subcommand(name, description)->preparse_callback([](size_t) { log_without_waiting(); });
}

}  // namespace

void add_daemon_commands(CLI::App& app, Context& context) {
  CLI::App* controller = add_daemon(app, "controller", "Run a controller");
  const CLI::Option* force =
      controller->add_flag("--force-store")
          ->description("Take this controller's disk as the whole store, when the others are lost for good");
  controller->callback([&context, force] {
    controller::run(context.directories, *force ? store::Force::yes : store::Force::no);
  });
  add_daemon(app, "gateway", "Run a gateway")->callback([&context] { gateway::run(context.directories); });
  add_daemon(app, gateway::kShardCommand, "Serve clients for the gateway that started this")
      ->group("")
      ->callback(gateway::run_shard);
  app.add_subcommand(gateway::kSocketStoreCommand, "Hold sockets while a gateway restarts")
      ->group("")
      ->callback(gateway::run_socket_store);
  CLI::App* successor = app.add_subcommand(gateway::kSuccessorCommand,
                                           "Say whether this program could take over from a gateway")
                            ->group("");
  const CLI::Option* format = successor->add_option("format")->required();
  successor->callback(
      [&context, format] { gateway::check_as_successor(context.directories, format->as<int>()); });
  add_daemon(app, "site", "Run a scrubbing site")->callback([&context] { site::run(context.directories); });
  app.add_subcommand("reload", "Have this machine's daemon read its profile again, and say if it could not")
      ->callback([&context] {
        const http::Json result = context.call_local("POST", "/v1/reload");
        context.print(result, [&] {
          fmt::print("{} has config {}\n", result.at("node").get<std::string>(),
                     result.at("config").get<std::string>());
        });
      });
  add_daemon(app, "understudy", "Carry the traffic of the site that started this, while it restarts")
      ->group("")
      ->callback([&context] { site::run_standby(context.directories, STDIN_FILENO); });
  add_daemon(app, "keep-bgp", "Run BIRD for the site that started this")->group("")->callback([&context] {
    announce::run_keeper(STDIN_FILENO, context.directories.runtime);
  });
}

}  // namespace seawall::cli
