#include "rollout/controller_logic.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "rules/text.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kSampleLifetime = 30s;
/// For the gateways to find a controller that has started.
constexpr Duration kTimeToConnect = 5s;
constexpr Duration kAbusersPeriod = 200ms;
constexpr size_t kMaxWaitingAbusers = 100'000;
constexpr std::uint32_t kMostSyns = 1'000'000;
constexpr rules::LogTime kLongestBlock = 24 * 3600;
/// Time to hear whether most sites have strayed, which is a loss.
constexpr Duration kStrayPatience = 3s;
/// One site's word must not use up the numbers.
constexpr std::uint64_t kFurthestStray = std::uint64_t{1} << 32;

std::optional<IpAddress> to_address(const std::string& bytes) {
  if (bytes.size() != 4 && bytes.size() != 16) return std::nullopt;
  return IpAddress::from_bytes(as_bytes(bytes));
}

bool overlaps_any(const Prefix& source, const std::vector<Prefix>& prefixes) {
  return std::ranges::any_of(
      prefixes, [&](const Prefix& each) { return each.contains(source) || source.contains(each); });
}

}  // namespace

ControllerLogic::ControllerLogic(Surroundings surroundings, Setup setup, std::function<void()> on_leader_gone)
    : surroundings_(std::move(surroundings)),
      setup_(std::move(setup)),
      on_leader_gone_(std::move(on_leader_gone)),
      witness_(surroundings_.mesh, surroundings_.store) {
  handle_leadership(surroundings_.store.term());
}

void ControllerLogic::configure(Setup setup) {
  setup_ = std::move(setup);
  claims_.set_members(setup_.sites, setup_.gateways);
  next_unblocking_ = {};
  if (leader_) leader_->configure(setup_);
}

void ControllerLogic::handle_leadership(std::optional<store::Term> term) {
  term_ = term;
  claims_ = Claims(term.value_or(store::Term{}), surroundings_.store.epoch());
  claims_.set_members(setup_.sites, setup_.gateways);
  strays_.clear();
  skip_past_.reset();
  is_accepted_ = false;
  reload();
}

void ControllerLogic::reload() {
  is_replaced_ = false;
  if (std::exchange(leader_, nullptr)) on_leader_gone_();
  obstacle_ = term_ ? "the leading controller is loading the rules" : "this controller does not lead";
  next_load_ = {};
  next_abusers_ = {};
  next_unblocking_ = {};
}

void ControllerLogic::load() {
  next_load_ = Instant::max();
  read_log(surroundings_.store, lifetime_.guard([this, term = *term_](auto entries) {
    if (term != term_) return;
    if (entries) return take_up(term, std::move(*entries));
    next_load_ = now_ + 250ms;
  }));
}

void ControllerLogic::take_up(store::Term term, std::vector<store::Entry> entries) {
  struct Job {
    std::vector<store::Entry> entries;
    std::optional<Recovered> recovered;
    std::string error;
  };
  auto job = std::make_shared<Job>(std::move(entries));
  const auto work = [job] {
    try {
      job->recovered = recover(std::move(job->entries));
    } catch (const Error& error) {
      job->error = error.what();
    }
  };
  surroundings_.editing(work, lifetime_.guard([this, term, job] {
    if (term != term_) return;
    if (!job->recovered) {
      obstacle_ = job->error;
      return spdlog::error("{}", obstacle_);
    }
    lead(std::move(*job->recovered));
  }));
}

void ControllerLogic::lead(Recovered recovered) {
  stored::State& state = recovered.state;
  const bool is_accepted = std::exchange(is_accepted_, false);
  const bool is_lost = claims_.show_loss(state) && !is_accepted;
  if (is_lost || skip_past_) {
    // The first term is the time of the store's start, which is past the numbers of nodes that are not heard.
    const store::Term first_term = surroundings_.store.first_term();
    const Version seen = std::max(
        {claims_.seen(), std::exchange(skip_past_, {}).value_or(Version{}), Version{first_term.value}});
    if (is_lost) {
      state.set_on_hold(true);
      state.set_lost_in_term(term_->value);
    }
    if (is_accepted) {
      note_checked(state, first_term);
      state.set_proven_in_term(first_term.value);
    }
    // A deposed leader sees the same, but its write fails.
    const auto on_skipped = [this, term = term_, is_lost, head = state.head()] {
      if (is_lost) {
        spdlog::error(
            "the store has lost rules, and ends at version {}. Sites keep theirs until `seawall rules "
            "restore` "
            "or `seawall rules resume`",
            head);
      }
      if (term == term_) next_load_ = {};
    };
    return skip_ahead(surroundings_.store, *term_, state, seen, lifetime_.guard(on_skipped));
  }
  leader_ = std::make_unique<Leader>(surroundings_, *term_, std::move(recovered), setup_, now_);
  publish_clients();
}

void ControllerLogic::resume(bool accepts_loss, std::function<void()> done) {
  // A node that is yet to be heard may have a higher number. Without a skip, it would bring a hold after all.
  const store::Epoch epoch = surroundings_.store.epoch();
  const bool is_in_doubt = !leader_->is_checked() ||
                           (epoch.replaces_another() && leader_->state().skipped_to() < epoch.founded_ms);
  if (accepts_loss) leader_->accept_loss();
  if (leader_->is_on_hold() || !is_in_doubt) return leader_->resume(std::move(done));
  skip_past_ = leader_->head();
  is_accepted_ = is_replaced_ = true;
}

void ControllerLogic::judge_claims(Instant now) {
  const stored::State& state = leader_->state();
  is_replaced_ = claims_.show_loss(state);
  if (is_replaced_ || leader_->is_on_hold()) return;
  if (!leader_->is_proven() && claims_.are_proof(state)) leader_->note_proven();
  if (!leader_->is_checked()) {
    if (claims_.are_enough(state)) leader_->note_checked();
    return;
  }
  // A site that followed an abandoned store needs a snapshot above its number. Each gets one such in a term.
  for (const NodeId site : setup_.sites) {
    const Version highest = claims_.highest_at(site);
    if (!claims_.has_strayed(site, state) || highest.value > state.head() + kFurthestStray) continue;
    Instant& due = strays_.try_emplace(site, now + kStrayPatience).first->second;
    if (now < due) continue;
    spdlog::warn("a site has a version {} of another store, so the numbers skip ahead", highest.value);
    due = Instant::max();
    skip_past_ = std::max(skip_past_.value_or(highest), highest);
    is_replaced_ = true;
  }
}

void ControllerLogic::handle_ask(const mesh::Peer& from, ByteView payload, Instant now) {
  if (from.role != Role::site && from.role != Role::gateway) return;
  const auto ask = decode<wire::Ask>(payload);
  if (!ask || !term_) return;
  claims_.hear(from.id, *ask);
  if (from.role == Role::site) hears_gateway_[from.id] = ask->hears_gateway();
  witness_.handle_ask(from.id, *ask);
  if (leader() && !claims_.has_strayed(from.id, leader_->state())) leader_->handle_ask(from.id, *ask, now);
}

void ControllerLogic::handle_session(const mesh::Peer& peer) {
  if (leader_) leader_->handle_session(peer.id);
}

void ControllerLogic::tick(Instant now) {
  if (std::exchange(now_, now) == Instant{}) started_ = now;
  if (!term_) return;
  witness_.tick(*term_, claims_, now);
  if (leader()) judge_claims(now);
  if (is_replaced_ && leader_->is_idle()) reload();
  if (now >= next_load_) load();
  if (!leader()) return;
  leader_->tick(now);
  if (!abusers_.empty() && now >= next_abusers_) block_abusers();
  if (!setup_.partners.empty() && now >= next_unblocking_) unblock_partners();
}

void ControllerLogic::handle_clients(const mesh::Peer& from, ByteView payload, Instant now) {
  const auto message = decode<wire::Clients>(payload);
  if (!message || from.role != Role::gateway) return;
  // While no gateway is heard, old samples are better than none.
  std::erase_if(samples_, [&](const auto& entry) { return entry.second.taken + kSampleLifetime < now; });
  Sample& sample = samples_[from.id] = {now};
  for (const std::string& bytes : message->addresses()) {
    const double connections = static_cast<double>(message->connections()) / message->addresses_size();
    if (const auto address = to_address(bytes)) sample.clients.push_back({*address, connections});
  }
  publish_clients();
}

bool ControllerLogic::awaits_nodes() const {
  return now_ < started_ + kTimeToConnect && !claims_.unheard().empty();
}

bool ControllerLogic::knows_clients() const {
  const bool may_serve = leader_->acknowledged() != Version{} || leader_->is_on_hold();
  const auto is_awaited = [&](NodeId gateway) {
    const mesh::Peer* peer = surroundings_.mesh.find_peer(gateway);
    return !samples_.contains(gateway) &&
           ((peer != nullptr && peer->reachable) || now_ < started_ + kTimeToConnect);
  };
  if (!may_serve) return true;
  if (std::ranges::any_of(setup_.gateways, is_awaited)) return false;
  // The gateways that are heard stand for the others. If the sites hear none either, nobody is connected.
  return !samples_.empty() || (!hears_gateway_.empty() &&
                               std::ranges::none_of(hears_gateway_, [](auto site) { return site.second; }));
}

void ControllerLogic::publish_clients() {
  if (!leader_) return;
  std::vector<rules::LiveClient> clients;
  for (const auto& [id, sample] : samples_)
    clients.insert(clients.end(), sample.clients.begin(), sample.clients.end());
  leader_->set_live_clients(std::make_shared<rules::LiveClients>(std::move(clients), setup_.service_ports));
}

void ControllerLogic::handle_abusers(const mesh::Peer& from, ByteView payload) {
  const auto message = decode<wire::Abusers>(payload);
  if (!message || from.role != Role::gateway || !term_) return;
  for (const auto& abuser : message->abusers()) {
    const auto source = Prefix::parse(abuser.source());
    if (!source || source->length() < (source->address().is_v4() ? 32 : 48) ||
        abusers_.size() >= kMaxWaitingAbusers)
      continue;
    rules::Record record;
    if (abuser.syns_per_s() > 0)
      record = rules::parse_template(
          fmt::format("limit {} flags syn,!ack", std::min(abuser.syns_per_s(), kMostSyns)));
    record.rule.match.source = *source;
    record.expires = std::clamp<rules::LogTime>(abuser.lifetime_s(), 1, kLongestBlock);
    abusers_[record.rule.match] = record;
  }
}

void ControllerLogic::block_abusers() {
  rules::Edit edit{.list = std::string(kAbusersList)};
  // The last twentieth of the tables is kept for the operator, and half of the room for limits.
  const size_t limit = leader_->capacity().rules / 20 * 19;
  const size_t room = limit - std::min(limit, leader_->editor().rule_count());
  size_t detailed = leader_->editor().detailed_count();
  for (const auto& [match, record] : std::exchange(abusers_, {})) {
    if (edit.records.size() >= room) break;
    if (overlaps_any(match.source, setup_.partners)) continue;
    if (record.rule.is_plain() || ++detailed <= leader_->capacity().detailed_rules / 2)
      edit.records.push_back(record);
  }
  next_abusers_ = Instant::max();
  leader_->submit(automatic_write("gateways", "change abusers", std::move(edit)),
                  [this](const Verdict&) { next_abusers_ = now_ + kAbusersPeriod; });
}

void ControllerLogic::unblock_partners() {
  const auto edit = std::make_shared<rules::Edit>(rules::Edit{.list = std::string(kAbusersList)});
  const auto find = [edit, partners = setup_.partners](const rules::Book& book) {
    const auto list = book.find_list(kAbusersList);
    if (!list || book.table().size_of(*list) == 0) return;
    book.table().for_each([&](const rules::Record& record) {
      if (record.list == *list && !record.request && overlaps_any(record.rule.match.source, partners))
        edit->records.push_back({{.rule = {record.rule.match}, .remove = true}});
    });
  };
  const auto remove = [this, edit](Version) {
    if (edit->records.empty()) return;
    leader_->submit(automatic_write("mesh", "unban partners", *edit), [this](const Verdict& verdict) {
      if (verdict.failed()) next_unblocking_ = now_ + 5s;
    });
  };
  if (leader_->inspect({"seawall/mesh", find, remove})) next_unblocking_ = Instant::max();
}

}  // namespace seawall::rollout
