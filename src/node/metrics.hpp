#pragma once

#include <map>
#include <string>
#include <vector>

namespace seawall::node {

/// Collects one scrape. Names get the prefix "seawall_"; a counter's name ends in "_total".
class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;

  void counter(const std::string& name, const std::string& help, double value, Labels labels = {});
  void gauge(const std::string& name, const std::string& help, double value, Labels labels = {});

  /// In the Prometheus text format.
  [[nodiscard]] std::string to_text() const;

 private:
  struct Family {
    std::string help;
    bool is_counter = false;
    std::vector<std::pair<Labels, double>> samples;
  };
  std::map<std::string, Family> families_;
};

}  // namespace seawall::node
