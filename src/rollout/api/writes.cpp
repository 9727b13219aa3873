// The calls that change rules. Each makes one version.
#include <ranges>

#include "base/error.hpp"
#include "base/random.hpp"
#include "rollout/api/routes.hpp"
#include "rollout/api/upload.hpp"
#include "rules/backup.hpp"
#include "rules/list_file.hpp"
#include "rules/request_match.hpp"
#include "rules/text.hpp"

namespace seawall::rollout::api {
namespace {

using http::Json;
using http::Response;
using rules::Edit;

constexpr std::string_view kListsPath = "/v1/rules/lists/";
constexpr std::string_view kDefaultList = "manual";
/// Begins the summary of an undo.
constexpr std::string_view kUndo = "undo ";
constexpr size_t kMaxShownChanges = 100'000;
constexpr const char* kTooFewHeard = "the store has yet to hear from the sites and gateways";
constexpr const char* kNoCopy =
    "no gateway has a copy of the lost rules, so any that are newer than the backup are lifted";
constexpr const char* kForeignAccounts =
    "the backup was made with other profiles, so its `account` rules match nobody unless you kept "
    "account.key; add them again with the digests that `seawall rules account` now gives";

std::vector<std::string_view> write_parameters(std::vector<std::string_view> own) {
  own.insert(own.end(), {"id", "note", "force", "dry_run", "limit", "wait", "timeout_s"});
  return own;
}

/// How the caller wants to be answered.
struct Reply {
  explicit Reply(const Call& call)
      : respond(call.respond),
        wait(call.parameters.flag("wait")),
        patience(call.parameters.patience()),
        shown_changes(call.parameters.number("limit", 1000, kMaxShownChanges)) {}

  http::Respond respond;
  bool wait;
  Duration patience;
  size_t shown_changes;
  /// Set while the edit is made, off the loop.
  std::shared_ptr<std::string> warning = std::make_shared<std::string>();
};

Json describe_dry_run(const Verdict& verdict, size_t shown_changes) {
  Json result = describe_effect(verdict.receipt);
  result["refusal"] = verdict.reason.empty() ? Json() : Json(verdict.reason);
  result["cut_off_share"] = verdict.cut_off_share;
  Json& changes = result["changes"] = Json::array();
  rules::PageReader reader(verdict.changes.pages);
  for (const rules::Record* change = nullptr; changes.size() < shown_changes && (change = reader.next());) {
    changes.push_back(rules::to_string(*change));
  }
  return result;
}

void answer(Leader& leader, const Verdict& verdict, const Reply& reply) {
  switch (verdict.kind) {
    case Verdict::Kind::bad_input:
      return reply.respond(Response::error(400, verdict.reason));
    case Verdict::Kind::refused:
      return reply.respond(Response::error(409, verdict.reason));
    case Verdict::Kind::early:
      return reply.respond(Response::error(503, verdict.reason));
    case Verdict::Kind::busy:
      return reply.respond(Response::error(429, verdict.reason));
    case Verdict::Kind::tried:
      return reply.respond(Response::json(describe_dry_run(verdict, reply.shown_changes)));
    case Verdict::Kind::accepted:
      break;
  }
  const Version version{verdict.receipt.version()};
  const auto send = [&leader, version, result = describe_effect(verdict.receipt), reply]() mutable {
    result["acknowledged"] = leader.acknowledged() >= version;
    if (!reply.warning->empty()) result["warning"] = *reply.warning;
    reply.respond(Response::json(result));
  };
  leader.await_acknowledgement(reply.wait && !leader.is_on_hold() ? version : Version{}, reply.patience,
                               send);
}

void submit(Leader& leader, Submission submission, const Reply& reply) {
  leader.submit(std::move(submission),
                [&leader, reply](const Verdict& verdict) { answer(leader, verdict, reply); });
}

/// For a write that brings back old rules.
void submit_old(const Routes& routes, Submission submission, const Reply& reply) {
  Leader& leader = *routes.leader();
  leader.submit(std::move(submission), [&routes, &leader, reply](const Verdict& verdict) {
    routes.logic().look_for_banned_partners();
    answer(leader, verdict, reply);
  });
}

/// A protocol buffer's text must be UTF-8, and a query's need not be.
std::string valid_utf8(const std::string& text) {
  return Json::parse(http::to_text(text));
}

/// `meaning` is whatever, besides the body, makes this write differ from another.
Submission make_submission(const Call& call, const std::string& summary, const std::string& meaning = "") {
  const std::string id = call.parameters.text("id");
  if (valid_utf8(id) != id) throw InputError("an id must be UTF-8");
  Submission submission{.bytes = call.request.body.size()};
  stored::Receipt& receipt = submission.receipt;
  receipt.set_user(call.request.user);
  if (!call.parameters.flag("dry_run")) receipt.set_id(id);
  receipt.set_digest(stable_hash(call.request.body) ^ stable_hash(meaning.empty() ? summary : meaning));
  receipt.set_forced(call.parameters.flag("force"));
  receipt.set_summary(valid_utf8(summary));
  receipt.set_note(valid_utf8(call.parameters.text("note")));
  return submission;
}

Edit make_edit(const Call& call, Edit::Kind kind, std::string_view list = "") {
  Edit edit{.kind = kind, .force = call.parameters.flag("force"), .dry_run = call.parameters.flag("dry_run")};
  edit.knows_clients = call.knows_clients;
  if (kind == Edit::Kind::change || kind == Edit::Kind::sync) edit.list = rules::list_name(list);
  if (edit.list == rules::kMeshList) throw InputError("the list 'mesh' follows mesh.toml; use 'protected'");
  return edit;
}

std::vector<std::string> credential_headers(const config::MeshConfig& mesh) {
  std::vector<std::string> names;
  for (const auto& [service, settings] : mesh.gateway.services)
    std::ranges::copy(settings.keys.credential_fields, std::back_inserter(names));
  return names;
}

void change(const Routes& routes, const Call& call) {
  const bool replaces = call.parameters.flag("replace");
  Edit edit = make_edit(call, replaces ? Edit::Kind::sync : Edit::Kind::change,
                        call.parameters.text("list", kDefaultList));
  edit.refuse_protected = call.parameters.flag("strict");
  edit.refuse_other_lists = call.parameters.flag("check_list");
  const std::string& body = call.request.body;
  const std::string meaning = (replaces ? "replace " : "change ") + edit.list;
  const std::string first_line = body.substr(0, std::min<size_t>(body.find_first_of("\r\n"), 120));
  const bool is_one_line = first_line.size() + 2 >= body.size();
  Submission submission = make_submission(call, is_one_line ? meaning + ": " + first_line : meaning, meaning);
  submission.make_edit = [edit, body, secret = credential_headers(routes.node().config())]() mutable {
    edit.records = rules::parse_changes(body);
    if (edit.records.empty()) throw InputError("there are no changes in the body");
    for (const rules::Record& record : edit.records) {
      if (record.request && !record.remove)
        rules::RequestMatch::parse(record.request.text()).require_no_value_of(secret);
    }
    return std::move(edit);
  };
  submit(call.leader, std::move(submission), Reply(call));
}

void sync(const Call& call) {
  Edit edit = make_edit(call, Edit::Kind::sync, call.request.path.substr(kListsPath.size()));
  const std::string words =
      call.parameters.text("rule", edit.list == rules::kProtectedList ? "allow" : "drop");
  const std::string column = call.parameters.text("column");
  const std::string summary = fmt::format("sync {}: {}", edit.list, words);
  Submission submission = make_submission(call, summary, summary + column);
  submission.make_edit = [edit, column, pattern = rules::parse_template(words),
                          body = call.request.body]() mutable {
    for (const Prefix& source : rules::parse_list_file(body, column)) {
      edit.records.push_back(pattern);
      edit.records.back().rule.match.source = source;
    }
    if (edit.records.empty() && !edit.force)
      throw InputError("the file has no entries; force it to empty the list");
    return std::move(edit);
  };
  submit(call.leader, std::move(submission), Reply(call));
}

void clear(const Call& call) {
  Edit edit = make_edit(call, Edit::Kind::sync, call.request.path.substr(kListsPath.size()));
  Submission submission = make_submission(call, "clear " + edit.list);
  submission.make_edit = [edit] { return edit; };
  submit(call.leader, std::move(submission), Reply(call));
}

/// What the sites enforce may be newer than the backup.
void recover_rules(Edit& restore, const std::optional<wire::Served>& served,
                   std::vector<std::string>& warnings) {
  if (!served) return warnings.push_back(kNoCopy);
  const Partners partners = Partners::from_message(as_bytes(served->partners())).value_or(Partners());
  const auto [kept, replaced, transient] =
      rules::add_served(restore, {{served->pages().begin(), served->pages().end()}}, partners.prefixes());
  if (replaced > 0)
    warnings.push_back(
        fmt::format("{} of the backup's rules were replaced since, and are left out", replaced));
  if (kept > 0) {
    warnings.push_back(fmt::format(
        "{} rules that the sites enforce are not in the backup, and are kept in the list '{}' or '{}'", kept,
        rules::kRecoveredList, rules::kProtectedList));
  }
  if (transient > 0)
    warnings.push_back(fmt::format("{} expiring rules that are not in it are lifted", transient));
}

void restore(const Routes& routes, const std::shared_ptr<Upload>& upload, const Call& call) {
  const bool recovers = call.leader.is_on_hold() && !call.parameters.flag("force");
  if (recovers && routes.logic().awaits_nodes()) return call.respond(Response::error(503, kTooFewHeard));
  const bool is_in_parts = call.parameters.has("offset");
  if (is_in_parts) {
    upload->add(call.request.user + " " + call.parameters.text("id"),
                call.parameters.number("offset", 0, rules::kMaxBackupBytes), call.request.body);
  }
  if (call.parameters.flag("more")) {
    if (!is_in_parts) throw InputError("a part needs the parameter offset");
    return call.respond(Response::json(Json::object()));
  }
  const Reply reply(call);
  Submission submission = make_submission(call, kRestore);
  const auto served = std::make_shared<std::optional<wire::Served>>();
  submission.make_edit = [recovers, served, options = make_edit(call, Edit::Kind::replace_all),
                          body = is_in_parts ? upload->take() : call.request.body,
                          authority = routes.node().authority(), warning = reply.warning,
                          now = std::time(nullptr)] {
    const std::string file = rules::expand_backup(body);
    Edit edit = rules::read_backup(file, now);
    edit.force = options.force;
    edit.dry_run = options.dry_run;
    edit.knows_clients = options.knows_clients;
    if (edit.lists.empty() && !edit.force && file.find(rules::kNoRulesLine) == std::string::npos)
      throw InputError("the backup has no rules; force it to empty every list");
    std::vector<std::string> warnings;
    if (rules::has_foreign_accounts(file, authority)) warnings.emplace_back(kForeignAccounts);
    if (recovers) recover_rules(edit, *served, warnings);
    *warning = fmt::to_string(fmt::join(warnings, "; "));
    return edit;
  };
  const auto gateway = recovers ? routes.logic().newest_copy() : std::nullopt;
  if (!gateway) return submit_old(routes, std::move(submission), reply);
  routes.node().call_api(
      *gateway, {"GET", kServedPath},
      [&routes, served, reply, submission, term = routes.store().term()](const Response& copy) mutable {
        if (routes.leader() == nullptr || routes.store().term() != term)
          return reply.respond(Response::error(503, "the leader changed"));
        if (copy.status == 200) *served = decode<wire::Served>(as_bytes(copy.body));
        submit_old(routes, std::move(submission), reply);
      });
}

/// The call that completes a restore says nothing of the plan, which has its own backup.
void resume(const Routes& routes, const Call& call) {
  Leader& leader = call.leader;
  const auto is_restore_in_hold = [&](const stored::Receipt& receipt) {
    return receipt.version() > leader.state().skipped_to() && receipt.summary() == kRestore;
  };
  const bool says_so = !call.request.body.empty() && call.request.json().value("after_restore", false);
  const bool completes_restore =
      says_so ||
      (leader.is_on_hold() &&
       std::ranges::any_of(leader.editor().history().receipts() | std::views::values, is_restore_in_hold));
  routes.logic().resume(!completes_restore,
                        [&leader, respond = call.respond] { respond(Response::json(summarise(leader))); });
}

/// The checks come only when its turn does, so that a retry is recognised even if the undo data has gone
/// since.
std::function<Edit()> make_undo(Edit edit, Version version, std::optional<stored::Receipt> receipt,
                                rules::Pages inverse) {
  return [=]() mutable {
    if (!receipt) throw InputError("version {} is not in the history", version.value);
    if (receipt->user() == "seawall/mesh") throw InputError("version {} follows mesh.toml", version.value);
    if (inverse.bytes() != receipt->undo_bytes())
      throw InputError("version {} is too old to undo", version.value);
    edit.undone = version;
    edit.undone_removals = receipt->removed();
    edit.records = rules::read_all(inverse.pages);
    return std::move(edit);
  };
}

void undo(const Routes& routes, const Call& call) {
  if (!call.parameters.has("version")) throw InputError("the parameter version is missing");
  const Version version{call.parameters.number("version", 0, UINT64_MAX)};
  const stored::Receipt* found = call.leader.editor().history().find(version);
  const auto receipt =
      found != nullptr && version <= call.leader.head() ? std::optional(*found) : std::nullopt;
  Edit edit = make_edit(call, Edit::Kind::undo);
  const auto& receipts = call.leader.editor().history().receipts();
  for (const auto& [later, write] : std::ranges::subrange(receipts.upper_bound(version), receipts.end())) {
    if (write.summary().starts_with(kUndo)) edit.later_undos.insert(later);
  }
  read_undo(
      routes.store(), version,
      [&routes, version, receipt, reply = Reply(call), edit,
       submission = make_submission(call, fmt::format("{}{}", kUndo, version.value))](auto inverse) mutable {
        if (routes.leader() == nullptr) return reply.respond(Response::error(503, "the leader changed"));
        if (!inverse) return reply.respond(Response::error(503, "the controllers have no quorum"));
        submission.bytes = inverse->bytes();
        submission.make_edit = make_undo(edit, version, receipt, std::move(*inverse));
        submit_old(routes, std::move(submission), reply);
      });
}

}  // namespace

void add_write_routes(Routes& routes) {
  const std::string list_path = std::string(kListsPath) + "*";
  routes.add("POST", "/v1/rules/changes", write_parameters({"list", "strict", "replace", "check_list"}),
             std::bind_front(change, std::cref(routes)));
  routes.add("PUT", list_path, write_parameters({"rule", "column"}), sync);
  routes.add("DELETE", list_path, write_parameters({}), clear);
  routes.add("POST", "/v1/rules/undo", write_parameters({"version"}),
             std::bind_front(undo, std::cref(routes)));
  routes.add("POST", "/v1/rules/restore", write_parameters({"offset", "more"}),
             std::bind_front(restore, std::cref(routes), std::make_shared<Upload>()));
  routes.add("POST", "/v1/rules/resume", {}, std::bind_front(resume, std::cref(routes)));
}

}  // namespace seawall::rollout::api
