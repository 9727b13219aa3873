#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace seawall::node {

/// Collects one scrape. Names get the prefix "seawall_"; a counter's name ends in "_total".
class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;
  /// How many values fell into each, by its upper end. The last one's is infinite.
  using Buckets = std::map<double, std::uint64_t>;

  void counter(const std::string& name, const std::string& help, double value, Labels labels = {});
  void gauge(const std::string& name, const std::string& help, double value, Labels labels = {});
  void histogram(const std::string& name, const std::string& help, Buckets buckets, double sum,
                 Labels labels = {});

  /// In the Prometheus text format.
  [[nodiscard]] std::string to_text() const;

 private:
  struct Sample {
    Labels labels;
    double value = 0;
    Buckets buckets;  // of a histogram, whose sum is the value
  };
  struct Family {
    std::string help;
    bool is_counter = false;
    std::vector<Sample> samples;
  };
  std::map<std::string, Family> families_;
};

}  // namespace seawall::node
