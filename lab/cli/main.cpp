#include "lab/cli/commands.hpp"

namespace seawall::lab::cli {

void on_command(CLI::App& command, std::function<int()> action) {
  command.callback([action = std::move(action)] { throw CLI::RuntimeError(exit_code_of(action)); });
}

}  // namespace seawall::lab::cli

int main(int argc, char** argv) {
  using namespace seawall::lab::cli;
  CLI::App app("A sealed stand-in for the internet, which tests Seawall from the outside.", "seawall-lab");
  app.require_subcommand(1);
  add_run(app);
  add_node(app);
  add_model(app);
  add_check(app);
  add_up(app);
  // The parser would take apart such words as "[a,b]" in a command that is only to be passed on.
  char** const dashes = std::find(argv, argv + argc, std::string_view("--"));
  add_visit(app, {std::min(dashes + 1, argv + argc), argv + argc});

  try {
    app.parse(static_cast<int>(dashes - argv), argv);
    return 0;
  } catch (const CLI::RuntimeError& finished) {
    return finished.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : seawall::lab::kBadInput;
  }
}
