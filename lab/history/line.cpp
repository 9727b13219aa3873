#include <array>

#include "lab/history/described.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::history {
namespace {

// In the order of Record's alternatives.
constexpr std::array<std::string_view, std::variant_size_v<Record>> kKinds = {
    "setup",        "milestone",   "clock_reading",  "lab_failure",   "modelled_score", "fault",
    "announcement", "site_load",   "internet_state", "client_packet", "leak",           "scanned",
    "knock",        "request",     "attempt",        "connection",    "receipt",        "bot_activity",
    "rule_write",   "probe_round", "node_usage",     "cpu_usage",     "bans",           "demand",
    "arrival",      "coverage"};

}  // namespace

std::string to_line(const Record& record) {
  const Json fields = std::visit([](const auto& value) { return encode(value); }, record);
  return fmt::format("{{\"{}\":{}}}", kKinds[record.index()],
                     fields.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace seawall::lab::history
