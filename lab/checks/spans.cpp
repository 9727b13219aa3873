#include "lab/checks/spans.hpp"

#include <algorithm>
#include <map>

namespace seawall::lab::checks {

Spans Spans::at_least(size_t count, std::span<const Spans> sets) {
  std::map<Instant, int> steps{{kAlways, 0}, {kNever, 0}};
  for (const Spans& set : sets) {
    for (const Span& span : set) {
      ++steps[span.from];
      --steps[span.until];
    }
  }
  Spans result;
  size_t holding = 0;
  for (auto step = steps.begin(); std::next(step) != steps.end(); ++step) {
    holding += step->second;
    if (holding >= count) result.add({step->first, std::next(step)->first});
  }
  return result;
}

void Spans::add(Span span) {
  span.until = std::min(span.until, kNever);
  if (span.from >= span.until) return;
  const auto first = std::ranges::lower_bound(spans_, span.from, {}, &Span::until);
  const auto last = std::ranges::upper_bound(spans_, span.until, {}, &Span::from);
  if (first != last) span = {std::min(span.from, first->from), std::max(span.until, std::prev(last)->until)};
  spans_.insert(spans_.erase(first, last), span);
}

Spans& Spans::operator|=(const Spans& other) {
  for (const Span& span : other) add(span);
  return *this;
}

Spans Spans::operator~() const {
  Spans rest;
  Instant from = kAlways;
  for (const Span& span : spans_) {
    rest.add({from, span.from});
    from = span.until;
  }
  rest.add({from, kNever});
  return rest;
}

Spans Spans::extended(Duration by) const {
  Spans longer;
  for (const Span& span : spans_) longer.add({span.from, span.until + by});
  return longer;
}

const Span* Spans::first_ending_after(Instant at) const {
  const auto found = std::ranges::upper_bound(spans_, at, {}, &Span::until);
  return found == spans_.end() ? nullptr : &*found;
}

bool Spans::touches(Instant from, Instant until) const {
  const Span* span = first_ending_after(from);
  return span != nullptr && span->from <= until;
}

bool Spans::covers(Instant from, Instant until) const {
  return contains(from) && first_outside(from) > until;
}

Instant Spans::first_outside(Instant at) const {
  return contains(at) ? first_ending_after(at)->until : at;
}

}  // namespace seawall::lab::checks
