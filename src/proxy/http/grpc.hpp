// What the gateway has to know of gRPC beyond HTTP/2.
#pragma once

#include "proxy/http/message.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::proxy {

/// The protocols whose bodies are messages, each behind its length.
enum class Rpc : std::uint8_t { none, grpc, grpc_web, grpc_web_text, connect };
Rpc rpc_of(const Head& head);
/// Not for grpc-web, which is ordinary HTTP.
inline bool is_grpc(const Head& head) {
  return rpc_of(head) == Rpc::grpc;
}
/// The status of HTTP that says the same as its grpc-status, unless that is missing or OK.
std::optional<int> failure_status(const Head& metadata);
/// A response's status as `declining_statuses` names it. Most failures of a call have no such name.
int equivalent_status(const Head& response);
/// Turns the head of answer_for(refusal) into a whole gRPC response. Only a call that was not carried out
/// gets UNAVAILABLE, which is the status that clients retry.
void make_grpc_refusal(Head& head, Refusal refusal);

}  // namespace seawall::proxy
