// A controller that always leads, and does nothing but its part in the ledger. No gateway votes without one.
#pragma once

#include "ledger/controller_end.hpp"

namespace seawall::ledger {

class LoneStore : public store::Store {
 public:
  std::vector<store::Entry> entries;

  void on_leadership(std::function<void(std::optional<store::Term>)> /*handler*/) override {}
  [[nodiscard]] std::optional<store::Term> term() const override { return store::Term{1}; }
  [[nodiscard]] std::optional<NodeId> leader() const override { return std::nullopt; }
  void read(const std::string& /*prefix*/,
            std::function<void(std::optional<std::vector<store::Entry>>)> done) override {
    done(entries);
  }
  void write(store::Term /*term*/, store::Write write, std::function<void(bool)> done) override {
    entries = write.puts;
    done(true);
  }
};

struct LoneController {
  explicit LoneController(const node::Directories& directories)
      : node(config::Role::controller, directories) {}

  node::Node node;
  LoneStore store;
  ControllerEnd ledger{node, store};
};

}  // namespace seawall::ledger
