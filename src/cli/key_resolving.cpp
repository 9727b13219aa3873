#include "cli/key_resolving.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <span>

#include "base/error.hpp"
#include "cli/key_traces.hpp"
#include "cli/lost_keys.hpp"

namespace seawall::cli {
namespace {

using http::Json;

constexpr size_t kItemsInACall = 1000;
/// If none of so many requests in a file went to an origin, that origin's records are probably not in it.
constexpr size_t kTellingRows = 20;

/// By this machine's clock, which also dates the operator's files.
void date(Json& entry, const std::string& event, std::chrono::system_clock::time_point now) {
  entry[event + "_unix_ms"] = now.time_since_epoch() / 1ms - entry.value(event + "_ms_ago", std::int64_t{0});
  entry.erase(event + "_ms_ago");
}

/// Oldest first.
Json list_lost(Context& context, const std::string& api) {
  Json lost = Json::array();
  int unheard = 0;
  for (http::Query query;;) {
    const Json page = context.call("GET", api + "/lost", query);
    const auto now = std::chrono::system_clock::now();
    for (Json entry : page.at("lost")) {
      date(entry, "ended", now);
      lost.push_back(std::move(entry));
    }
    unheard = std::max(unheard, page.value("unheard_voters", 0));
    if (!page.contains("next")) break;
    query["after"] = page["next"];
  }
  if (unheard > 0)
    fmt::print(stderr, "seawall: {} voters did not answer, so more outcomes may be lost\n", unheard);
  std::ranges::sort(lost.get_ref<Json::array_t&>(), {},
                    [](const Json& key) { return key.value("time", ""); });
  return lost;
}

/// In doubt, each is taken to have begun earlier.
Json list_successes(Context& context, const std::vector<std::string>& apis) {
  Json successes = Json::array();
  for (const std::string& api : apis) {
    const auto asked = std::chrono::system_clock::now();
    Json answer;
    try {
      answer = context.call("GET", api + "/successes");
    } catch (const InputError&) {
      continue;  // it runs an earlier release
    }
    for (Json& success : answer.at("successes")) {
      date(success, "began", asked);
      successes.push_back(std::move(success));
    }
  }
  return successes;
}

/// Clients chose it, so it is quoted.
std::string quoted(const Json& entry, const char* field) {
  return entry.contains(field) ? entry[field].dump(-1, ' ', true) : "?";
}

std::vector<std::vector<Match>> identify(Context& context, const std::string& api,
                                         const std::vector<Cells>& rows, bool looks_up) {
  constexpr size_t kMaxCells = 64;
  constexpr size_t kMaxCellBytes = 1024;
  constexpr size_t kBytesInACall = size_t{1} << 20;
  std::vector<std::vector<Match>> found;
  for (size_t count = kItemsInACall; found.size() < rows.size();) {
    Json body{{"look_up", looks_up}};
    size_t bytes = 0;
    for (const Cells& cells :
         std::span(rows).subspan(found.size(), std::min(count, rows.size() - found.size()))) {
      Json& row = body["rows"].emplace_back(Json::array());
      for (const std::string& cell : std::span(cells).first(std::min(cells.size(), kMaxCells))) {
        row.push_back(absl::Base64Escape(cell.substr(0, kMaxCellBytes)));
        bytes += std::min(cell.size(), kMaxCellBytes);
      }
      if (bytes > kBytesInACall) break;
    }
    const Json answered = context.call("POST", api + "/identify", {}, body).at("rows");
    count = std::min(2 * answered.size(), kItemsInACall);  // it may take only the first
    for (const Json& matches : answered) {
      found.emplace_back();
      for (const Json& match : matches)
        found.back().push_back({match.at("hash"), match.value("request", ""),
                                match.value("services", Cells()), match.value("origin", "")});
    }
  }
  return found;
}

/// One run of resolve-all.
class Bulk {
 public:
  Bulk(Context& context, std::string api, const Path& file, const Assurances& assurances)
      : context_(context), api_(std::move(api)), file_(absolute(file)), assurances_(assurances) {}

  void mark_done(const std::vector<std::string>& apis) {
    context_.call("POST", api_ + "/checked", {}, {{"file", file_}, {"begin", true}});
    successes_ = list_successes(context_, apis);
    read();
    find_paths();
    std::set<std::string> ids = picked_.ids;
    ids.merge(std::set(picked_.named));
    Json absent = Json::array();
    Json unjudged = Json::array();
    for (const Json& entry : lost_) {
      const std::string id = entry.at("id");
      if (ids.contains(id) || picked_.doubtful.contains(id) || picked_.services.empty()) continue;
      const std::string reason = why_absence_says_nothing(entry);
      reason.empty() ? absent.push_back(id) : unjudged.push_back({{"id", id}, {"error", reason}});
    }
    post_all("/checked", {{"file", file_}}, "doubtful", refused_);
    if (ids.empty() && absent.empty() && refused_.empty() && unjudged.empty()) fail_for_want_of_keys();
    resolve("done", ids);
    post_all("/checked", {{"file", file_}}, "absent", absent);
    report("done", {{"absent", absent.size()}, {"unjudged", unjudged}});
    if (resolved_ == 0 && absent.empty()) throw Error("nothing was changed");
  }

  void free() {
    read();
    std::set<std::string> ids = picked_.ids;
    ids.merge(std::set(picked_.named));
    if (ids.empty() && refused_.empty()) fail_for_want_of_keys();
    std::multiset<std::string> requests;
    for (const Json& entry : lost_) requests.insert(entry.value("request", ""));
    for (const Json& entry : lost_) {
      const std::string id = entry.at("id");
      if (picked_.ids.contains(id) && entry.contains("key")) continue;
      // A key names no attempt, so the file's age has to.
      std::string reason = why_unknown_to_file(entry);
      if (reason.empty() && entry.at("ended_unix_ms") > written_unix_ms_)
        reason = "it may have been running after the file was written";
      if (entry.contains("account_may_be_wider") && requests.count(entry.value("request", "")) == 1)
        reason = "it may be another account's, so give its line of `seawall ledger lost`";
      if (!reason.empty() && ids.erase(id) > 0) refused_.push_back({{"id", id}, {"error", reason}});
    }
    resolve("not-run", ids);
    report("not-run", Json::object());
  }

 private:
  void read() {
    struct stat status{};
    ::stat(file_.c_str(), &status);
    written_ = fmt::format("{:%FT%TZ}", fmt::gmtime(status.st_mtime));
    written_unix_ms_ = status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / 1'000'000;
    const std::string text = read_file(file_);
    lost_ = list_lost(context_, api_);
    try {
      picked_ = pick_lost_keys(text, lost_, std::bind_front(identify, std::ref(context_), api_),
                               assurances_.services, successes_);
    } catch (const InputError& error) {
      throw InputError("{}: {}", file_, error.what());
    }
    for (const auto& [id, reason] : picked_.doubtful) refused_.push_back({{"id", id}, {"error", reason}});
  }

  /// Nothing says which paths are one route with other ids, so a request speaks for its very path alone.
  void find_paths() {
    for (const Json& entry : lost_) {
      const std::string id = entry.at("id");
      const bool has_prior = entry.value("prior_is_at_path", false) && !picked_.past_the_file.contains(id);
      if (entry.contains("path") && (has_prior || picked_.named.contains(id))) paths_.insert(entry["path"]);
    }
    for (const Json& success : successes_) {
      if (success.contains("path") && picked_.successes.contains(success.at("request")))
        paths_.insert(success["path"]);
    }
  }

  [[noreturn]] void fail_for_want_of_keys() const {
    throw InputError(
        "no line of {} has a key or an id that `seawall ledger lost` shows, so nothing was changed. A key "
        "goes in "
        "the first column or under the heading idempotency_key, with its account in the same row",
        file_);
  }

  [[nodiscard]] std::string why_unknown_to_file(const Json& entry) const {
    if (!entry.contains("key"))
      return "its key is not known, so it can be freed only by `seawall ledger resolve KEY`";
    return entry.value("time", "") > written_ ? "it was sent after the file was written" : "";
  }

  /// Empty if an export that has no trace of this request shows that it did not run.
  [[nodiscard]] std::string why_absence_says_nothing(const Json& entry) const {
    if (std::string reason = why_unknown_to_file(entry); !reason.empty()) return reason;
    if (!std::ranges::all_of(entry["key"].get<std::string>(), absl::ascii_isascii))
      return "its key is not ASCII, and the file may spell it otherwise";
    if (looks_like_a_date_or_fraction(entry["key"].get<std::string>()))
      return "a spreadsheet would take its key for a date or a number, and spell it otherwise";
    if (const std::string service = entry["service"]; !picked_.services.contains(service))
      return fmt::format("the file has no key of the service {}", service);
    if (entry.contains("service_is_shared"))
      return fmt::format("two services store their keys as {}, and the file may be the other's",
                         entry.value("service", ""));
    if (const std::string origin = entry.value("origin", "");
        picked_.origins.size() >= kTellingRows && !picked_.origins.contains(origin))
      return fmt::format("the file seems to lack the records of the origin {}", origin);
    if (picked_.past_the_file.contains(entry.at("id"))) {
      return fmt::format(
          "the file lacks {}, which succeeded just before it. Is the file old, or without that origin or "
          "path?",
          quoted(entry, "prior_key"));
    }
    for (const std::string& gateway : entry.value("may_be_sent_by", Cells())) {
      if (!assurances_.stopped.contains(gateway))
        return fmt::format(
            "its gateway ({0}) is out of reach and may yet send it; if it has ended, add --stopped {0}",
            gateway);
    }
    if (entry.at("ended_unix_ms") > written_unix_ms_)
      return "it may have been running after the file was written; export again";
    if (!assurances_.has_all_paths && !paths_.contains(entry.value("path", "")))
      return "no row is known to be of its path; if the file covers every path of the service, add "
             "--all-paths";
    return why_older_than_it_seems(entry);
  }

  /// A copy has a new time. Only a request that began after the loss shows that the content is as new.
  [[nodiscard]] std::string why_older_than_it_seems(const Json& entry) const {
    std::map<std::string, const Json*> first_at;
    std::set<std::string> shown;
    for (const Json& success : successes_) {
      if (success.at("service") != entry.at("service") ||
          success.at("began_unix_ms") <= entry.at("ended_unix_ms"))
        continue;
      first_at.emplace(success.at("origin"), &success);
      if (picked_.successes.contains(success.at("request"))) shown.insert(success.at("origin"));
    }
    for (const auto& [origin, success] : first_at) {
      if (shown.contains(origin) ||
          (origin != entry.value("origin", "") && !picked_.origins.contains(origin)))
        continue;
      return fmt::format(
          "the file lacks the requests that have succeeded since at {}, such as {}, so it may be older than "
          "this one; export again",
          origin, quoted(*success, "key"));
    }
    return {};
  }

  /// Returns the answers.
  std::vector<Json> post_all(const std::string& path, Json body, const char* field, const Json& items) {
    std::vector<Json> answers;
    for (size_t next = 0; next < items.size();) {
      Json& part = body[field] = Json::array();
      while (next < items.size() && part.size() < kItemsInACall) part.push_back(items[next++]);
      answers.push_back(context_.call("POST", api_ + path, {}, body));
    }
    return answers;
  }

  void resolve(const std::string& outcome, const std::set<std::string>& ids) {
    const Json body{
        {"outcome", outcome}, {"stopped", assurances_.stopped}, {"needs_check", picked_.is_whole_list}};
    for (const Json& answer : post_all("/resolve-all", body, "ids", ids)) {
      resolved_ += answer.at("resolved").get<size_t>();
      refused_.insert(refused_.end(), answer.at("refused").begin(), answer["refused"].end());
    }
  }

  void report(const std::string& outcome, Json result) const {
    result.update({{"resolved", resolved_}, {"refused", refused_}, {"other_lines", picked_.other_lines}});
    context_.print(result, [&] {
      fmt::print("Resolved {} of {} lost outcomes as {}. {} lines named no lost key.\n", resolved_,
                 lost_.size(), outcome, picked_.other_lines);
      if (const size_t absent = result.value("absent", 0U); absent > 0)
        fmt::print("The file has no trace of {}, which `resolve-all not-run` may now free.\n", absent);
      std::map<std::string, std::string> keys;
      for (const Json& entry : lost_) keys[hash_in(entry.value("id", ""))] = quoted(entry, "key");
      for (const Json& left : {refused_, result.value("unjudged", Json::array())}) {
        for (const Json& entry : left) {
          const std::string id = entry.at("id");
          fmt::print("{} {}: {}\n", id, keys[hash_in(id)], entry.value("error", ""));
        }
      }
    });
    if (!refused_.empty()) throw Error("{} keys were not resolved", refused_.size());
  }

  Context& context_;
  std::string api_;
  std::string file_;
  const Assurances& assurances_;
  std::string written_;  ///< In the form of a lost outcome's time.
  std::int64_t written_unix_ms_ = 0;
  Json lost_;
  Json successes_ = Json::array();
  PickedKeys picked_;
  std::set<std::string> paths_;  ///< Those of which the file is shown to have requests.
  size_t resolved_ = 0;
  Json refused_ = Json::array();
};

}  // namespace

void show_lost(Context& context, const std::string& api) {
  const Json lost = list_lost(context, api);
  Table rows{{"ID", "TIME", "ORIGIN", "SERVICE", "KEY", "ACCOUNT"}};
  for (const Json& key : lost) {
    rows.push_back({key.at("id"), key.value("time", "?"), key.value("origin", "?"), key.value("service", "?"),
                    quoted(key, "key"), key.value("account", "").empty() ? "" : quoted(key, "account")});
  }
  if (lost.empty()) rows = {{"No outcome is lost."}};
  context.print({{"lost", lost}}, [&] { print_table(rows); });
}

void resolve_all(Context& context, const std::vector<std::string>& apis, const std::string& outcome,
                 const Path& file, const Assurances& assurances) {
  Bulk bulk(context, apis.front(), file, assurances);
  outcome == "done" ? bulk.mark_done(apis) : bulk.free();
}

}  // namespace seawall::cli
