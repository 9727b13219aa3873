#include <array>

#include "lab/history/described.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::history {
namespace {

// In the order of Record's alternatives.
constexpr std::array<std::string_view, std::variant_size_v<Record>> kKinds = {
    "setup",      "milestone",    "clock_reading", "lab_failure",    "modelled_score",
    "fault",      "announcement", "site_load",     "internet_state", "client_packet",
    "leak",       "scanned",      "knock",         "request",        "attempt",
    "connection", "receipt",      "bot_activity",  "rule_write",     "probe_round",
    "node_usage", "cpu_usage",    "bans",          "demand",         "arrival"};

}  // namespace

std::string to_line(const Record& record) {
  const Json fields = std::visit([](const auto& value) { return encode(value); }, record);
  return fmt::format("{{\"{}\":{}}}", kKinds[record.index()],
                     fields.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Record from_line(std::string_view line) try {
  const Json json = Json::parse(line);
  if (!json.is_object() || json.size() != 1) throw InputError("it is not one record");
  const size_t kind = std::ranges::find(kKinds, json.begin().key()) - kKinds.begin();
  if (kind == kKinds.size()) throw InputError("\"{}\" is no kind of record", json.begin().key());
  return boost::mp11::mp_with_index<kKinds.size()>(kind, [&](auto index) -> Record {
    std::variant_alternative_t<index, Record> value;
    decode(json.front(), value);
    return value;
  });
} catch (const Json::exception&) {
  throw InputError("it is not a record in JSON");
}

}  // namespace seawall::lab::history
