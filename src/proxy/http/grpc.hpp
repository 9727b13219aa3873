// What the gateway has to know of gRPC beyond HTTP/2.
#pragma once

#include "proxy/http/message.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::proxy {

/// Not for grpc-web, which is ordinary HTTP.
bool is_grpc(const Head& head);
/// A response's status, or that of HTTP which says the same as a call's failure before its first message.
int equivalent_status(const Head& response);
/// Turns the head of answer_for(refusal) into a whole gRPC response. Only a call that was not carried out
/// gets UNAVAILABLE, which is the status that clients retry.
void make_grpc_refusal(Head& head, Refusal refusal);

}  // namespace seawall::proxy
