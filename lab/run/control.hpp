// How commands reach a running lab: one JSON question and one answer, on a Unix socket in its directory.
#pragma once

#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/loop.hpp"
#include "base/unique_fd.hpp"

namespace seawall::lab::run {

using Json = nlohmann::json;

class ControlServer {
 public:
  using Respond = std::function<void(const Json& answer)>;
  /// It may answer later. If it throws InputError, so does the asker.
  using Handler = std::function<void(const Json& question, Respond respond)>;

  /// For use inside a sealed lab.
  ControlServer(Loop& loop, Handler handler);

 private:
  void serve();

  Handler handler_;
  UniqueFd listener_;
  ReadWatch watch_;
};

struct Answer {
  Json body;
  Path processes;  ///< The lab's own /proc, by which the process ids in `body` count.
};

/// Throws InputError if no lab of that name is running.
Answer ask_lab(const std::string& name, const Json& question);

}  // namespace seawall::lab::run
