// Sites pass released request rules on to gateways that lack them, so that those need not refuse everyone.
// They pass on the partners too, whom those rules spare.
#pragma once

#include "rollout/partners.hpp"
#include "rollout/request_rule_set.hpp"

namespace seawall::rollout {

/// The request rules of one version.
struct RuleText {
  RuleText() = default;
  RuleText(Version of, const std::vector<rules::Record>& records)
      : version(of), digest(digest_of(records)), text(std::make_shared<std::string>(to_text(records))) {}

  Version version;
  std::uint64_t digest = 0;
  std::shared_ptr<const std::string> text;
};

/// A site's end.
class RuleRelay {
 public:
  /// Sends them once in each session, if the gateway `holds` only an older version.
  void offer(mesh::Mesh& mesh, const mesh::Peer& gateway, Version holds, const RuleText& released);
  /// Likewise, to one whose own have another digest.
  void offer(mesh::Mesh& mesh, NodeId gateway, Version holds, std::uint64_t digest, const Partners& partners);
  void handle_session(NodeId peer);

 private:
  std::map<NodeId, Version> sent_;
  std::map<NodeId, Version> sent_partners_;
};

/// A gateway's end.
class MissedRules {
 public:
  using Records = std::vector<rules::Record>;

  void handle_message(NodeId site, ByteView payload);
  /// `own`, made as strict as what most of these sites have sent, in the version that each names or a later
  /// one. Sites are less trusted, so their word lets nothing through. Nothing if none has sent any.
  [[nodiscard]] std::optional<Records> tighten(Records own, const std::map<NodeId, Version>& sites) const;

 private:
  struct Copy {
    Version version;
    std::uint64_t digest = 0;
    Records records;
  };

  std::map<NodeId, Copy> copies_;
};

}  // namespace seawall::rollout
