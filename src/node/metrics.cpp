#include "node/metrics.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace seawall::node {

void Metrics::counter(const std::string& name, const std::string& help, double value, Labels labels) {
  gauge(name, help, value, std::move(labels));
  families_[name].is_counter = true;
}

void Metrics::gauge(const std::string& name, const std::string& help, double value, Labels labels) {
  Family& family = families_[name];
  family.help = help;
  family.samples.emplace_back(std::move(labels), value);
}

std::string Metrics::to_text() const {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : families_) {
    families.push_back(
        {.name = "seawall_" + name,
         .help = family.help,
         .type = family.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    for (const auto& [labels, value] : family.samples) {
      prometheus::ClientMetric& sample = families.back().metric.emplace_back();
      for (const auto& [label, text] : labels) sample.label.push_back({label, text});
      sample.counter.value = sample.gauge.value = value;
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace seawall::node
