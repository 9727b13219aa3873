#include "lab/world/mesh/console.hpp"

#include <spdlog/spdlog.h>

#include "lab/world/mesh/description.hpp"

namespace seawall::lab::world {

std::vector<std::string> operator_environment(const std::string& name) {
  return {"SEAWALL_CONFIG=" + config_of(name).string()};
}

void Console::run(std::vector<std::string> arguments, Done done) {
  const std::string text = fmt::format("seawall {}", fmt::join(arguments, " "));
  const Path output = inside(fmt::format("command-{}.txt", ++started_));
  arguments.insert(arguments.begin(), program_);
  running_.push_back(
      {text, output,
       host_.start({.arguments = arguments, .environment = operator_environment(), .output = output}),
       std::move(done)});
}

void Console::poll() {
  for (auto command = running_.begin(); command != running_.end();) {
    const auto exit_code = command->process.poll();
    if (!exit_code) {
      ++command;
      continue;
    }
    const Finished finished{*exit_code, read_file(command->output)};
    std::filesystem::remove(command->output);
    spdlog::info("`{}` exited with {}{}", command->text, *exit_code,
                 *exit_code == 0 ? "" : ": " + finished.output);
    const Done done = std::move(command->done);
    command = running_.erase(command);
    if (done) done(finished);
  }
}

}  // namespace seawall::lab::world
