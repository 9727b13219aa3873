#include "proxy/worker/expectation.hpp"

#include <algorithm>

#include "proxy/http/text.hpp"

namespace seawall::proxy {
namespace {

/// So many requests before any answer are taken for long-polls, which would keep their permits unconfirmed.
constexpr size_t kManyUnanswered = 32;

bool is_from_waitress(const Head& answer) {
  return std::ranges::any_of(answer.fields, [](const Field& field) {
    return field.is("Server") && starts_ignoring_case(field.value, "waitress");
  });
}

}  // namespace

bool Expectation::suits(bool has_body, size_t in_flight) const {
  if (is_off_) return false;
  if (has_body) return true;
  return without_body_ == WithoutBody::unknown ? in_flight > kManyUnanswered
                                               : without_body_ != WithoutBody::hangs;
}

bool Expectation::is_refusal(const Head& answer, bool has_body) const {
  return answer.status == 417 && !is_borne_ && (has_body || without_body_ != WithoutBody::works);
}

void Expectation::on_head(const Head& answer, bool was_sent, bool has_body) {
  // A server may look at the field only when there is a body, and after its other reasons to refuse.
  is_borne_ |= was_sent && (answer.status == 100 || (has_body && answer.status / 100 == 2));
  if (answer.status < 200) return;
  if (is_from_waitress(answer)) {
    without_body_ = WithoutBody::hangs;
  } else if (was_sent && !has_body && answer.status / 100 == 2) {
    without_body_ = WithoutBody::works;
  } else if (without_body_ == WithoutBody::unknown) {
    without_body_ = WithoutBody::likely_works;
  }
}

void Expectation::on_hang() {
  if (without_body_ != WithoutBody::works) without_body_ = WithoutBody::hangs;
}

}  // namespace seawall::proxy
