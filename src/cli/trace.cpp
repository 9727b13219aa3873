// seawall trace: every attempt at one payment, from the access logs of all gateways.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <future>
#include <set>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "proxy/http/request_id.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::cli {
namespace {

using http::Json;

struct Story {
  std::vector<Json> requests;
  std::map<std::string, std::string> gaps;  ///< By gateway: why some of its lines may be missing.
};

Json search_at(const node::Directories& directories, const std::string& gateway, const http::Query& query) {
  Context context;
  context.directories = directories;
  return context.call("GET", fmt::format("/v1/nodes/{}/v1/trace", gateway), query);
}

absl::Time start_of(const Json& request) {
  absl::Time end;
  absl::ParseTime(absl::RFC3339_full, request.value("time", ""), &end, nullptr);
  return end - absl::Microseconds(request.value("took_us", std::int64_t{}));
}

/// Whether two lines with one key are attempts at one payment. Its host may have passed to another service
/// between them, and the service may have begun or ceased to have accounts.
bool share_a_key(const Json& one, const Json& other) {
  const auto agree_in = [&](const char* field) { return one.value(field, "") == other.value(field, ""); };
  return (agree_in("service") || agree_in("host")) &&
         (agree_in("key_account") || !one.contains("key_account") || !other.contains("key_account"));
}

Story search(Context& context, const http::Query& query) {
  Story story;
  std::map<std::string, std::future<Json>> searches;
  const Json mesh = context.call("GET", "/v1/status");
  for (const Json& origin : mesh.at("origins")) {
    for (const Json& gateway : origin.at("gateways")) {
      const std::string name = gateway.at("name");
      if (gateway.at("up")) {
        searches[name] = std::async(std::launch::async, search_at, context.directories, name, query);
        if (const auto lost = gateway.value(Json::json_pointer("/proxy/lost_log_lines"), std::uint64_t{});
            lost > 0)
          story.gaps[name] = fmt::format("its access log has lost {} lines", lost);
      } else {
        story.gaps[name] = "it is down";
      }
    }
  }
  size_t searched = 0;
  for (auto& [name, pending] : searches) {
    try {
      Json found = pending.get();
      ++searched;
      if (!found.at("complete")) story.gaps[name] = "only the newest part of its log was searched";
      for (Json& request : found.at("requests")) {
        request["gateway"] = name;
        story.requests.push_back(std::move(request));
      }
    } catch (const Error& error) {
      story.gaps[name] = error.what();
    }
  }
  if (searched == 0)
    throw Error("cannot search {}: {}", story.gaps.begin()->first, story.gaps.begin()->second);
  std::ranges::sort(story.requests, {}, start_of);
  return story;
}

Story story_of_key(Context& context, const std::string& key) {
  return search(context, {{"key_base64", absl::Base64Escape(key)}});
}

/// With the other attempts under its key, if it has one.
Story story_of_id(Context& context, std::string id) {
  absl::StripAsciiWhitespace(&id);
  absl::AsciiStrToLower(&id);
  if (!proxy::RequestId::parse(id))
    throw InputError("a Seawall-Request-Id has 20 letters; to trace an idempotency key, use --key");
  Story story = search(context, {{"id", id}});
  if (story.requests.empty() || !story.requests.front().contains("key")) return story;
  const Json& first = story.requests.front();
  Story whole = story_of_key(context, fmt::format("\"{}\"", first.value("key", "")));
  std::erase_if(whole.requests, [&](const Json& other) { return !share_a_key(first, other); });
  return std::ranges::count(whole.requests, first) > 0 ? whole : story;
}

std::string_view meaning_of(const std::string& outcome) {
  static const std::map<std::string, std::string_view> meanings{
      {"answered", "The application got the request and gave this status."},
      {"replayed", "The client got the stored response of an earlier attempt. Nothing ran."},
      {"detoured", "Another origin handled it. Its gateway has a line with the same id."},
      {"last_hop", "Max-Forwards was 0, so the gateway answered."},
      {"answer_cut", "The application's response broke off, or could not be searched for addresses."},
      {"stalled", "The client stopped sending or reading."}};
  if (const auto refusal = proxy::refusal_named(outcome)) return proxy::meaning_of(*refusal);
  const auto known = meanings.find(outcome);
  return known != meanings.end() ? known->second : "The client's connection ended before the whole response.";
}

std::string milliseconds_between(const Json& request, const char* start, const char* end) {
  if (!request.contains(start)) return "";
  const double until = request.value(end, request.value("took_us", 0.0));
  return fmt::format("{:.1f}", (until - request[start].get<double>()) / 1000);
}

void print_payment(const std::vector<Json>& lines) {
  Table attempts{{"ENDED", "ID", "CLIENT", "ACCOUNT", "SITE", "GATEWAY", "APPLICATION", "STATUS", "OUTCOME",
                  "WAIT MS", "APPLICATION MS"}};
  std::set<Row> requests;
  std::set<Row> meanings;
  for (const Json& request : lines) {
    const auto text = [&](const char* field) { return request.value(field, ""); };
    const int status = request.value("status", 0);
    attempts.push_back({text("time"), text("id"), text("client"), text("account"), text("site"),
                        text("gateway"), text("application"), status != 0 ? std::to_string(status) : "",
                        text("outcome"), milliseconds_between(request, "read_us", "decided_us"),
                        milliseconds_between(request, "sent_us", "responded_us")});
    requests.insert(
        {text("service"), text("method") + " " + text("host") + text("path"), text("key"), text("account")});
    meanings.insert({text("outcome") + ":", std::string(meaning_of(text("outcome")))});
  }
  Table kinds{{"SERVICE", "REQUEST", "KEY", "ACCOUNT"}};
  kinds.insert(kinds.end(), requests.begin(), requests.end());
  print_table(kinds);
  print_tables({attempts, Table(meanings.begin(), meanings.end())});
}

/// Other services and accounts may have used the same key.
std::vector<std::vector<Json>> split_into_payments(const std::vector<Json>& lines) {
  std::vector<std::vector<Json>> payments;
  for (const Json& line : lines) {
    const auto payment = std::ranges::find_if(payments, [&](const std::vector<Json>& attempts) {
      return std::ranges::all_of(attempts, [&](const Json& attempt) { return share_a_key(attempt, line); });
    });
    (payment == payments.end() ? payments.emplace_back() : *payment).push_back(line);
  }
  return payments;
}

void print_story(const Story& story) {
  Table gaps;
  for (const auto& [gateway, reason] : story.gaps)
    gaps.push_back({fmt::format("{} may have more: {}", gateway, reason)});
  if (story.requests.empty()) {
    fmt::print(
        "No access log has it. A request is logged just after it ends, unless its gateway dies first.\n");
    return print_tables({gaps});
  }
  const auto payments = split_into_payments(story.requests);
  for (const std::vector<Json>& payment : payments) {
    if (&payment != payments.data()) fmt::print("\nAnother account or service used the same key:\n\n");
    print_payment(payment);
  }
  print_tables({gaps});
  if (story.requests.back().contains("key"))
    fmt::print("\n`seawall ledger show KEY` says what a retry would get now.\n");
}

}  // namespace

void add_trace_command(CLI::App& app, Context& context) {
  CLI::App* command = app.add_subcommand("trace", "Show every attempt at one request, at all gateways");
  CLI::Option* id = command->add_option("id")->description("The Seawall-Request-Id of a response");
  const CLI::Option* key =
      command->add_option("--key")->description("An idempotency key instead")->type_name("KEY")->excludes(id);
  command->require_option(1);
  command->callback([&context, id, key] {
    const Story story = key->empty() ? story_of_id(context, id->as<std::string>())
                                     : story_of_key(context, key->as<std::string>());
    context.print({{"requests", story.requests}, {"gaps", story.gaps}}, [&] { print_story(story); });
    if (story.requests.empty()) throw CLI::RuntimeError(1);
  });
}

}  // namespace seawall::cli
