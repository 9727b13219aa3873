#include "gateway/supervisor/trace_api.hpp"

#include "ledger/resolve/key_search.hpp"
#include "proxy/request/log_search.hpp"

namespace seawall::gateway {
namespace {

using http::Json;
using http::Response;

/// From the call's arrival, so that calls which queue cost nothing.
constexpr Duration kSearchTime = 3s;

}  // namespace

TraceApi::TraceApi(node::Node& node) : node_(node), thread_(node.loop(), 1) {
  node.api().add("GET", "/v1/trace", std::bind_front(&TraceApi::search, this));
}

void TraceApi::search(const http::Request& request, const http::Respond& respond) {
  if (!request.may_write)
    return respond(Response::error(403, "this shows clients' keys, so it needs a writer"));
  const std::optional<std::string> key = ledger::bytes_in(request.query, "key");
  const std::string value = key ? std::string(ledger::without_quotes(*key)) : request.parameter("id");
  const std::optional<Path>& log = node_.config().gateway.access_log;
  if (!log) return respond(Response::error(409, "no access log is kept; set access_log under [gateway]"));
  thread_.run(
      [path = node_.directories().state / *log, field = key ? "key" : "id", value,
       deadline = Clock::now() + kSearchTime] { return proxy::search_log(path, field, value, deadline); },
      [respond](const Outcome<proxy::LogMatches>& found) {
        if (!found.value) return respond(Response::error(409, found.error));
        Json requests = Json::array();
        for (const std::string& line : found.value->lines) {
          // A full disk can leave half a line before the next.
          if (Json request = Json::parse(line, nullptr, false); request.is_object())
            requests.push_back(std::move(request));
        }
        respond(Response::json({{"requests", requests}, {"complete", found.value->is_complete}}));
      });
}

}  // namespace seawall::gateway
