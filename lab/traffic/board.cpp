#include "lab/traffic/board.hpp"

#include <boost/interprocess/file_mapping.hpp>

namespace seawall::lab::traffic {

boost::interprocess::mapped_region map_shared(const Path& file, size_t bytes) {
  namespace shared = boost::interprocess;
  if (!std::filesystem::exists(file)) write_file(file, std::string(bytes, '\0'));
  return {shared::file_mapping(file.c_str(), shared::read_write), shared::read_write};
}

Process start_worker(const Stage& stage, const Path& file, std::string_view plan) {
  write_file(file, plan);
  std::filesystem::create_directories(workers_log(stage).parent_path());
  Command command{.arguments = stage.worker_command, .output = workers_log(stage)};
  command.arguments.push_back(file);
  return Process(command);
}

Path workers_log(const Stage& stage) {
  return stage.out / "logs/workers.log";
}

}  // namespace seawall::lab::traffic
