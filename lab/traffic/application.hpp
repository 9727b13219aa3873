// The payments application at one origin. It logs every request that reaches it and removes no duplicates,
// so whatever the mesh repeats, reorders or lets through too fast is in the history.
#pragma once

#include <memory>

#include "base/loop.hpp"
#include "lab/history/recorder.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

class Application {
 public:
  /// Listens at once. Destroying it closes every connection.
  Application(Loop& loop, const scenario::Scenario& scenario, int origin, const OriginStage& stage,
              history::Recorder& recorder);
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;
  ~Application();

  void set_service_time(scenario::Spread service_ms);

 private:
  struct Server;
  std::shared_ptr<Server> server_;
};

}  // namespace seawall::lab::traffic
