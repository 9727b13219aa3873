// What every benchmark prints: its figures as JSON on stdout, for scripts/bench to gather.
#pragma once

#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <ctime>
#include <nlohmann/json.hpp>
#include <string>

namespace seawall::bench {

/// The product's log would otherwise go to stdout too.
inline const bool kLogsToStderr = (spdlog::set_default_logger(spdlog::stderr_logger_mt("bench")), true);

class Figures {
 public:
  void at_least(const std::string& name, double value, double target) {
    add(name, value, target, value >= target);
  }
  void at_most(const std::string& name, double value, double target) {
    add(name, value, target, value <= target);
  }
  void print() const { fmt::print("{}\n", rows_.dump(1)); }

 private:
  void add(const std::string& name, double value, double target, bool met) {
    fmt::print(stderr, "{}: {:.4g} (target {:.4g}){}\n", name, value, target, met ? "" : " MISSED");
    rows_.push_back({{"name", name}, {"value", value}, {"target", target}, {"met", met}});
  }

  nlohmann::json rows_ = nlohmann::json::array();
};

/// User and system time of the calling thread.
inline double thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

}  // namespace seawall::bench
