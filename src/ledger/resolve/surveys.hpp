// Asks every voter for the keys whose outcome is lost, or for the redirects that may lead to them.
#pragma once

#include "ledger/membership/station.hpp"

namespace seawall::ledger {

class Surveys {
 public:
  struct Result {
    std::map<Key, std::string> notes;  ///< Of the first keys, in order. A note is empty if no voter has it.
    std::vector<NodeId> unheard;
    std::set<Key> redirects;
  };
  using OnResult = std::function<void(Result)>;

  explicit Surveys(Station& station) : station_(station) {}

  /// Calls back once, from a later call.
  void ask(Survey survey, const std::set<NodeId>& voters, Instant now, OnResult on_result);
  void receive(NodeId from, std::string_view body);
  void tick(Instant now);

 private:
  struct Pending {
    Survey survey;
    Instant deadline;
    Result result;
    OnResult on_result;
  };

  Station& station_;
  std::uint64_t asked_ = secret_number() / 2;
  std::map<std::uint64_t, Pending> pending_;
};

}  // namespace seawall::ledger
