#include "store/etcd_client.hpp"

#include <absl/strings/escaping.h>

#include "base/error.hpp"
#include "http/client.hpp"
#include "store/sockets.hpp"

namespace seawall::store {
namespace {

using http::Json;

constexpr Duration kQuorumTimeout = 10s;
/// Raft silently drops a change of members that meets another or an election, so these are soon tried again.
constexpr Duration kMembershipTimeout = 3s;
constexpr Duration kRewriteTimeout = 300s;
constexpr Duration kWholeStoreTimeout = 100s;

/// The JSON mapping writes 64-bit numbers as text, and leaves out zeros.
std::uint64_t number(const Json& object, const char* key) {
  return std::stoull(object.value(key, "0"));
}

std::string base64(const std::string& bytes) {
  return absl::Base64Escape(bytes);
}

std::string bytes(const Json& object, const char* key) {
  std::string decoded;
  if (!absl::Base64Unescape(object.value(key, ""), &decoded))
    throw Error("etcd sent a {} that is not base64", key);
  return decoded;
}

Json range_of(const std::string& prefix) {
  return {{"key", base64(prefix.empty() ? std::string{'\0'} : prefix)},
          {"range_end", base64(end_of(prefix))}};
}

std::vector<Entry> to_entries(Json range) {
  std::vector<Entry> entries;
  for (const Json& entry : range["kvs"]) entries.push_back({bytes(entry, "key"), bytes(entry, "value")});
  return entries;
}

/// A member that has never run has no name yet, so its URL is what identifies it.
std::vector<EtcdMember> to_members(const Json& answer) {
  std::vector<EtcdMember> members;
  for (const Json& member : answer.at("members")) {
    const std::string url = member.at("peerURLs").at(0);
    const size_t start = url.rfind('/') + 1;
    members.push_back({{number(member, "ID")},
                       url.substr(start, url.rfind(':') - start),
                       member.value("isLearner", false)});
  }
  return members;
}

}  // namespace

std::string end_of(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

Json EtcdClient::post(const std::string& path, const Json& body, Duration timeout) const {
  // A fresh connection each time: on a kept one that had closed, curl would send the request again.
  const http::Response response =
      http::Client(socket_).send({.method = "POST", .path = "/v3/" + path, .body = body.dump()}, timeout);
  Json answer = Json::parse(response.body, nullptr, false);
  if (response.status == 200 && answer.is_object()) return answer;
  throw Error("etcd's {} failed: {}", path, answer.is_object() ? answer.value("message", "") : response.body);
}

MemberStatus EtcdClient::status(Duration timeout) const {
  const Json answer = post("maintenance/status", Json::object(), timeout);
  return {.id = {number(answer.at("header"), "member_id")},
          .leader = {number(answer, "leader")},
          .revision = number(answer.at("header"), "revision"),
          .committed = {number(answer, "raftTerm"), number(answer, "raftIndex")},
          .is_learner = answer.value("isLearner", false),
          .is_full = answer.value("errors", Json::array()).dump().find("NOSPACE") != std::string::npos};
}

std::vector<Entry> EtcdClient::read(const std::string& prefix) const {
  return to_entries(post("kv/range", range_of(prefix), kQuorumTimeout));
}

std::vector<std::vector<Entry>> EtcdClient::read_together(const std::vector<std::string>& prefixes) const {
  // A transaction that might write goes through the log, though this branch is never taken. Once this member
  // has applied it, its own copy has every write that committed before.
  const Json erase{{"request_delete_range", {{"key", base64("/")}}}};
  const Json barrier = post("kv/txn", {{"failure", Json::array({erase})}}, kQuorumTimeout).at("header");

  Json operations = Json::array();
  for (const std::string& prefix : prefixes) {
    Json range = range_of(prefix);
    range["serializable"] = true;
    operations.push_back({{"request_range", range}});
  }
  Json answer = post("kv/txn", {{"success", std::move(operations)}},
                     std::ranges::count(prefixes, "") > 0 ? kWholeStoreTimeout : kQuorumTimeout);
  if (number(answer.at("header"), "member_id") != number(barrier, "member_id") ||
      number(answer.at("header"), "revision") < number(barrier, "revision"))
    throw Error("etcd started again during a read");
  std::vector<std::vector<Entry>> ranges;
  for (Json& response : answer.at("responses"))
    ranges.push_back(to_entries(std::move(response.at("response_range"))));
  return ranges;
}

bool EtcdClient::write_if(const Entry& guard, const Write& write) const {
  Json operations = Json::array();
  for (const auto& [first, end] : write.range_erases) {
    operations.push_back({{"request_delete_range", {{"key", base64(first)}, {"range_end", base64(end)}}}});
  }
  for (const std::string& key : write.erases)
    operations.push_back({{"request_delete_range", {{"key", base64(key)}}}});
  for (const auto& [key, value] : write.puts) {
    operations.push_back({{"request_put", {{"key", base64(key)}, {"value", base64(value)}}}});
  }
  Json compare = guard.value.empty() ? Json{{"target", "VERSION"}, {"version", "0"}}
                                     : Json{{"target", "VALUE"}, {"value", base64(guard.value)}};
  compare["key"] = base64(guard.key);
  const Json transaction{{"compare", Json::array({compare})}, {"success", std::move(operations)}};
  return post("kv/txn", transaction, kQuorumTimeout).value("succeeded", false);
}

void EtcdClient::compact(std::uint64_t revision) const {
  post("kv/compaction", {{"revision", std::to_string(revision)}}, kQuorumTimeout);
}

void EtcdClient::free_space() const {
  try {
    post("kv/compaction", {{"revision", std::to_string(status().revision)}, {"physical", true}},
         kRewriteTimeout);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): another member has compacted as far.
  }
  for (Json alarm :
       post("maintenance/alarm", {{"action", "GET"}}, kQuorumTimeout).value("alarms", Json::array())) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.at("alarm") == "NOSPACE") post("maintenance/alarm", alarm, kQuorumTimeout);
  }
}

std::vector<EtcdMember> EtcdClient::members() const {
  return to_members(post("cluster/member/list", Json::object(), kMembershipTimeout));
}

std::vector<EtcdMember> EtcdClient::add_learner(const std::string& controller) const {
  const Json learner{{"peerURLs", Json::array({socket_url(controller, Door::peer)})}, {"isLearner", true}};
  return to_members(post("cluster/member/add", learner, kMembershipTimeout));
}

void EtcdClient::add_voter(const std::string& controller) const {
  post("cluster/member/add", {{"peerURLs", Json::array({socket_url(controller, Door::peer)})}},
       kMembershipTimeout);
}

void EtcdClient::promote(MemberId member) const {
  post("cluster/member/promote", {{"ID", std::to_string(member.value)}}, kMembershipTimeout);
}

void EtcdClient::rename(MemberId member, const std::string& controller) const {
  post(
      "cluster/member/update",
      {{"ID", std::to_string(member.value)}, {"peerURLs", Json::array({socket_url(controller, Door::peer)})}},
      kMembershipTimeout);
}

void EtcdClient::remove(MemberId member) const {
  post("cluster/member/remove", {{"ID", std::to_string(member.value)}}, kMembershipTimeout);
}

}  // namespace seawall::store
