// Reads the operator's lists of rules, to see whom the mesh has banned of its own accord.
#pragma once

#include <set>

#include "http/api.hpp"
#include "lab/history/recorder.hpp"

namespace seawall::lab::traffic {

/// GETs a path of the controllers' API.
using Get = std::function<http::Response(const std::string& path, const http::Query& query)>;

class BanWatch {
 public:
  BanWatch(Get get, history::Recorder& recorder) : get_(std::move(get)), recorder_(recorder) {}

  /// Waits for the answers, and records nothing unless all came.
  void look();

 private:
  Get get_;
  history::Recorder& recorder_;
  std::set<Prefix> seen_;
};

}  // namespace seawall::lab::traffic
