// The calls that only look: at rules, lists, the history, the sites' progress, and the fate of one packet.
#include <ranges>

#include "base/error.hpp"
#include "filter/header_verdict.hpp"
#include "rollout/api/routes.hpp"
#include "rules/backup.hpp"
#include "rules/text.hpp"

namespace seawall::rollout::api {
namespace {

using http::Json;
using http::Response;
using rules::Book;
using rules::Record;

constexpr size_t kMaxListed = 4'000'000;
/// Keeps an answer below the size that one controller can pass to another.
constexpr size_t kMaxPage = 250'000;

Json describe(const Record& record, const Book& book, rules::LogTime now) {
  Json result = {{"list", book.list_names()[record.list.value]},
                 {"rule", rules::to_string(record)},
                 {"since", record.since.value}};
  if (record.expires != 0) result["expires_in_s"] = record.expires - std::min(now, record.expires);
  return result;
}

Json describe_receipt(const stored::Receipt& receipt) {
  Json result = describe_effect(receipt);
  result.update({{"user", receipt.user()},
                 {"unix_time_s", receipt.unix_time_s()},
                 {"summary", receipt.summary()},
                 {"note", receipt.note()},
                 {"id", receipt.id()},
                 {"forced", receipt.forced()}});
  return result;
}

void inspect(const Call& call, std::function<void(const Book&)> look, std::function<void(Version)> done) {
  if (!call.leader.inspect({call.request.user, std::move(look), std::move(done)}))
    call.respond(Response::error(429, "too many of your reads are waiting; try again shortly"));
}

/// Runs `look` off the loop. It returns the members of a JSON object as text, because a million rules as a
/// tree of values would take a gigabyte.
void answer_from_book(const Routes& routes, const Call& call, std::function<std::string(const Book&)> look) {
  auto members = std::make_shared<std::string>();
  if (const std::string doubt = routes.doubt(); !doubt.empty())
    *members = fmt::format(R"("warning":{},)", Json(doubt).dump());
  inspect(
      call,
      [members, look = std::move(look)](const Book& book) { *members = look(book).insert(0, *members); },
      [members, respond = call.respond](Version version) {
        respond({.body = fmt::format("{{\"version\":{},{}}}\n", version.value, *members)});
      });
}

struct Selection {
  std::string list;
  std::optional<Prefix> within;
  size_t offset = 0;
  size_t limit = 0;
  bool only_requests = false;
};

std::string list_rules(const Book& book, const Selection& selection, rules::LogTime now) {
  const auto list = book.find_list(selection.list);
  std::vector<Record> records;
  book.table().for_each([&](const Record& record) {
    if (record.request ? selection.within.has_value() : selection.only_requests) return;
    const bool is_in_list = selection.list.empty() ? record.list != rules::kMeshListId : record.list == list;
    if (is_in_list && (!selection.within || selection.within->contains(record.rule.match.source)))
      records.push_back(record);
  });
  const auto by_key = [](const Record& a, const Record& b) { return compare_keys(a, b) < 0; };
  const size_t end = std::min(records.size(), selection.offset + selection.limit);
  std::ranges::nth_element(records, records.begin() + end, by_key);
  std::sort(records.begin(), records.begin() + end, by_key);

  std::string text = fmt::format(R"("total":{},"rules":[)", records.size());
  for (size_t i = selection.offset; i < end; ++i) {
    text += describe(records[i], book, now).dump() + (i + 1 < end ? "," : "");
  }
  return text + "]";
}

void get_rules(const Routes& routes, const Call& call) {
  const Parameters& given = call.parameters;
  Selection selection{.offset = given.number("offset", 0, kMaxListed),
                      .limit = given.number("limit", 1000, kMaxPage),
                      .only_requests = given.flag("requests")};
  if (given.has("list")) selection.list = rules::list_name(given.text("list"));
  if (given.has("within")) {
    const std::optional<Prefix> within = Prefix::parse(given.text("within"));
    if (!within) throw InputError("{} is not a prefix", rules::quote(given.text("within")));
    selection.within = rules::unmapped(*within);
  }
  answer_from_book(routes, call, [selection, now = call.leader.clock()](const Book& book) {
    return list_rules(book, selection, now);
  });
}

void get_backup(const Routes& routes, const Call& call) {
  if (auto refusal = routes.refuse_backup()) return call.respond(std::move(*refusal));
  auto response = std::make_shared<Response>(Response{.content_type = "text/plain"});
  inspect(
      call,
      [response, now = call.leader.clock(), authority = routes.node().authority()](const Book& book) {
        response->body = rules::write_backup(book, now, std::time(nullptr), authority);
        if (response->body.size() <= http::kMaxBodyBytes) return;
        // So that it fits through the mesh. The controller that was called expands it.
        *response = {.content_type = rules::kCompressedBackupType,
                     .body = rules::compress_backup(response->body)};
      },
      [response, respond = call.respond](Version) { respond(std::move(*response)); });
}

void get_lists(const Routes& routes, const Call& call) {
  answer_from_book(routes, call, [](const Book& book) {
    Json lists = Json::object();
    for (const std::string& name : book.list_names()) {
      if (const size_t size = book.table().size_of(*book.find_list(name))) lists[name] = size;
    }
    return "\"lists\":" + lists.dump();
  });
}

void get_history(const Call& call) {
  const Parameters& given = call.parameters;
  const size_t limit = given.number("limit", 50, kReceiptsPerUser);
  const Version newest{std::min(call.leader.head().value, given.number("until", UINT64_MAX, UINT64_MAX))};
  const std::string user = given.flag("mine") ? call.request.user : given.text("user");
  Json writes = Json::array();
  for (const auto& [version, receipt] : call.leader.editor().history().receipts() | std::views::reverse) {
    if (writes.size() >= limit) break;
    if (version <= newest && (user.empty() || user == receipt.user()))
      writes.push_back(describe_receipt(receipt));
  }
  call.respond(Response::json({{"writes", writes}}));
}

Json describe_progress(const Leader& leader, const node::Node& node) {
  Json result = summarise(leader);
  result.update({{"leader", node.self().name},
                 {"sites", Json::object()},
                 {"gateways", Json::object()},
                 {"left_behind", Json::array()}});
  for (const auto& [id, progress] : leader.progress().nodes()) {
    const config::Member* member = node.config().find_member(id);
    if (member == nullptr) continue;
    result[progress.role == Role::site ? "sites" : "gateways"][member->name] = progress.holds.value;
    if (!progress.is_awaited(Clock::now())) result["left_behind"].push_back(member->name);
  }
  return result;
}

void get_version(const node::Node& node, const Call& call) {
  const Version awaited{call.parameters.number("acknowledged", 0, UINT64_MAX)};
  call.leader.await_acknowledgement(
      awaited, call.parameters.patience(), [&node, &leader = call.leader, respond = call.respond, awaited] {
        if (leader.editor().history().was_discarded(awaited))
          return respond(Response::error(409, "a restore discarded that write, and no site enforced it"));
        respond(Response::json(describe_progress(leader, node)));
      });
}

/// `first_stage` is what the filter makes of the headers alone. No rule can undo a drop there.
Json explain(const Book& book, const rules::PacketFacts& packet, filter::Verdict first_stage,
             rules::LogTime now) {
  std::vector<Record> records = book.table().covering(packet.source);
  std::ranges::sort(records, rules::precedes, &Record::rule);
  // Of several lists' rules for one Match, sites have only the first.
  std::vector<rules::Rule> enforced;
  for (const Record& record : records) {
    if (!is_suspended(record, book.table().protection()) &&
        std::ranges::count(enforced, record.rule.match, &rules::Rule::match) == 0)
      enforced.push_back(record.rule);
  }
  rules::Outcome outcome = rules::judge(enforced, packet);
  const bool is_dropped = filter::is_dropped(first_stage);
  if (is_dropped) outcome.decided_by.reset();
  const std::string_view undecided = is_dropped ? "drop" : "pass";

  const auto protector = book.protector_of({packet.source, packet.source.bit_count()});
  Json result = {{"address", packet.source.to_string()},
                 {"verdict", outcome.decided_by ? rules::to_string(outcome.decided_by->action) : undecided},
                 {"filter", filter::name_of(first_stage)},
                 {"decided_by", nullptr},
                 {"protected_by", protector ? Json(protector->to_string()) : Json()},
                 {"rules", Json::array()}};
  for (const Record& record : records) {
    Json rule = describe(record, book, now);
    const bool decides = record.rule == outcome.decided_by && result["decided_by"].is_null();
    const bool counts = std::ranges::count(outcome.counted_by, record.rule) > 0;
    rule["effect"] = decides                                     ? "decides"
                     : counts                                    ? "counts"
                     : rules::matches(record.rule.match, packet) ? "outranked"
                                                                 : "no match";
    if (decides) result["decided_by"] = rule;
    result["rules"].push_back(std::move(rule));
  }
  return result;
}

/// Adds who wrote the deciding rule, and which sites may not have it yet.
void add_provenance(Json& rule, const Leader& leader, const node::Node& node) {
  const Version since{rule.at("since")};
  if (const stored::Receipt* receipt = leader.editor().history().find(since))
    rule["write"] = describe_receipt(*receipt);
  rule["missing_at"] = Json::array();
  for (const config::Machine* machine : node.config().machines()) {
    if (leader.progress().nodes().at(machine->id).holds < since) rule["missing_at"].push_back(machine->name);
  }
}

void get_explanation(const node::Node& node, const Call& call) {
  if (call.leader.is_on_hold()) {
    return call.respond(
        Response::error(409, "the rules are on hold: sites enforce rules that the store has lost"));
  }
  const std::string line = call.request.parameter("address") + " " + call.parameters.text("packet");
  const auto packet = rules::parse_packet(line, node.config().services.front().endpoint.port);
  const filter::Verdict first_stage = filter::header_verdict(node.config(), packet);
  auto result = std::make_shared<Json>();
  inspect(
      call,
      [result, packet, first_stage, now = call.leader.clock()](const Book& book) {
        *result = explain(book, packet, first_stage, now);
      },
      [result, &node, &leader = call.leader, respond = call.respond](Version version) {
        (*result)["version"] = version.value;
        (*result)["count_only"] = node.config().filter.count_only;
        if (Json& rule = result->at("decided_by"); !rule.is_null()) add_provenance(rule, leader, node);
        respond(Response::json(*result));
      });
}

}  // namespace

void add_read_routes(Routes& routes) {
  const auto node = std::cref(routes.node());
  routes.add("GET", "/v1/rules", {"list", "within", "requests", "offset", "limit"},
             std::bind_front(get_rules, std::cref(routes)));
  routes.add("GET", "/v1/rules/backup", {}, std::bind_front(get_backup, std::cref(routes)));
  routes.add("GET", "/v1/rules/lists", {}, std::bind_front(get_lists, std::cref(routes)));
  routes.add("GET", "/v1/rules/history", {"user", "mine", "until", "limit"}, get_history);
  routes.add("GET", "/v1/rules/version", {"acknowledged", "timeout_s"}, std::bind_front(get_version, node));
  routes.add("GET", "/v1/explain", {"address", "packet"}, std::bind_front(get_explanation, node));
}

}  // namespace seawall::rollout::api
