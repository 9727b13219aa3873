// What an answer says became of its request, in the same terms for HTTP and gRPC. The ledger, the counters
// and the choice of a server all go by this, and never by the status in a head.
#pragma once

#include <utility>

#include "proxy/hiding/base64_frames.hpp"
#include "proxy/http/grpc.hpp"

namespace seawall::proxy {

struct Outcome {
  static Outcome of(const Answer& answer);

  [[nodiscard]] bool is_success() const { return status != 0 && status < 400; }
  [[nodiscard]] bool is_rejection() const { return status / 100 == 4; }
  [[nodiscard]] bool is_failure() const { return status == 0 || status >= 500; }

  /// The status of HTTP, or the one that says the same as gRPC's. 0 if the answer is missing or was cut.
  int status = 0;
};

/// Follows an answer as it comes. A call's status may be in its head, in its trailers, or with gRPC-Web in
/// the last frame of its body.
class OutcomeReader {
 public:
  OutcomeReader() = default;
  explicit OutcomeReader(const Head& head);

  void add(std::string_view part);
  void end(const std::vector<Field>& trailers);

  /// As far as the answer has come.
  [[nodiscard]] Outcome outcome() const { return outcome_; }
  /// Once, when a call has failed behind its metadata and before any message: the head that the server would
  /// have sent if it had had no metadata.
  std::optional<Head> take_late_head() { return std::exchange(late_head_, {}); }

 private:
  void add_frames(std::string_view bytes);

  Outcome outcome_;
  Rpc rpc_ = Rpc::none;
  bool has_message_ = false;
  std::optional<Head> late_head_;

  // For gRPC-Web.
  Base64Frames base64_;
  std::string frame_;          // a header until it is whole, or all of the trailers
  std::uint64_t skipped_ = 0;  // what is left of the present message
};

}  // namespace seawall::proxy
