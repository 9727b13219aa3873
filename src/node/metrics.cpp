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
  family.samples.push_back({std::move(labels), value});
}

void Metrics::histogram(const std::string& name, const std::string& help, Buckets buckets, double sum,
                        Labels labels) {
  gauge(name, help, sum, std::move(labels));
  families_[name].samples.back().buckets = std::move(buckets);
}

std::string Metrics::to_text() const {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : families_) {
    families.push_back(
        {.name = "seawall_" + name,
         .help = family.help,
         .type = family.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    for (const auto& [labels, value, buckets] : family.samples) {
      prometheus::ClientMetric& sample = families.back().metric.emplace_back();
      for (const auto& [label, text] : labels) sample.label.push_back({label, text});
      sample.counter.value = sample.gauge.value = sample.histogram.sample_sum = value;
      if (!buckets.empty()) families.back().type = prometheus::MetricType::Histogram;
      for (const auto& [bound, count] : buckets)
        sample.histogram.bucket.push_back({sample.histogram.sample_count += count, bound});
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace seawall::node
