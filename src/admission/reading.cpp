#include "admission/reading.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::admission {
namespace {

constexpr double kFirstStepS = 0.004;
constexpr double kStep = 1.25;

}  // namespace

Instant Reading::when_read(Instant written) const {
  const auto* first = std::ranges::lower_bound(probes, written, {}, &Probe::up_to);
  return first == probes.end() || written > up_to ? Instant::max() : first->read;
}

void AnswerTimes::Answers::add(Duration took) {
  const double step = std::ceil(std::log(std::max(to_seconds(took) / kFirstStepS, 1.0)) / std::log(kStep));
  ++counts[std::min(static_cast<size_t>(step), counts.size() - 1)];
}

Duration AnswerTimes::Answers::longest_in(size_t step) {
  static const auto table = [] {
    std::array<Duration, std::tuple_size_v<decltype(counts)>> times{};
    for (size_t each = 0; each < times.size(); ++each)
      times[each] = from_seconds(kFirstStepS * std::pow(kStep, each));
    return times;
  }();
  return table[step];
}

AnswerTimes& AnswerTimes::operator+=(const AnswerTimes& other) {
  for (size_t kind = 0; kind < answers.size(); ++kind) {
    Answers& sum = answers[kind];
    std::ranges::transform(sum.counts, other.answers[kind].counts, sum.counts.begin(), std::plus());
    sum.latest = std::max(sum.latest, other.answers[kind].latest);
    sum.silence = std::max(sum.silence, other.answers[kind].silence);
  }
  awaits_probe |= other.awaits_probe;
  return *this;
}

}  // namespace seawall::admission
