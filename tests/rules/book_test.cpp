#include "rules/book.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "rules/backup.hpp"
#include "rules/text.hpp"

namespace seawall::rules {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

std::vector<std::string> lines(const Pages& pages) {
  std::vector<std::string> text;
  for (const Record& record : read_all(pages.pages)) text.push_back(to_string(record));
  return text;
}

class BookTest : public testing::Test {
 protected:
  /// Also checks that what is refused changes nothing.
  Edited write(Edit edit) {
    const std::string before = write_backup(book, 0);
    const bool dry_run = edit.dry_run;
    world.version = world.version.next();
    Edited edited = book.edit(std::move(edit), world);
    if (edited.refusal || dry_run) EXPECT_EQ(write_backup(book, 0), before);
    return edited;
  }
  Edited change(const std::string& list, std::string_view text) {
    return write({.list = list, .records = parse_changes(text)});
  }
  std::vector<std::string> served(const std::string& list, std::string_view text) {
    return lines(change(list, text).applied.served);
  }
  std::vector<std::string> expire_at(LogTime now) {
    world.now = now;
    return lines(write({Edit::Kind::expire}).applied.served);
  }

  Book book;
  Circumstances world;
};

TEST_F(BookTest, SitesGetTheStrongestOfSeveralListsRules) {
  EXPECT_THAT(served("a", "limit 9 10.0.0.1"), ElementsAre("limit 9 10.0.0.1/32"));
  EXPECT_THAT(served("b", "drop 10.0.0.1"), ElementsAre("drop 10.0.0.1/32"));
  EXPECT_THAT(served("c", "drop 10.0.0.1"), IsEmpty());
  EXPECT_THAT(served("b", "remove 10.0.0.1"), IsEmpty());
  EXPECT_THAT(served("c", "remove 10.0.0.1"), ElementsAre("limit 9 10.0.0.1/32"));
  EXPECT_THAT(served("a", "allow 10.0.0.1\nremove 10.0.0.1"), ElementsAre("remove 10.0.0.1/32"));
}

TEST_F(BookTest, ASyncChangesOnlyTheDifferenceAndOnlyItsList) {
  change("feed", "10.0.0.1\n10.0.0.2");
  change("manual", "10.0.0.9");
  Edit sync{Edit::Kind::sync, "feed", parse_changes("10.0.0.3\n10.0.0.2"), false, true};
  EXPECT_THAT(lines(write(sync).applied.stored), ElementsAre("remove 10.0.0.1/32", "drop 10.0.0.3/32"));
  sync.dry_run = false;
  EXPECT_EQ(write(sync).applied.tally.unchanged, 1);
  EXPECT_EQ(book.table().size(), 3);
}

TEST_F(BookTest, ARuleLastsItsLifetimeUnlessRenewed) {
  world.now = 100;
  change("a", "10.0.0.1 for 10s\n10.0.0.2 for 10s\n10.0.0.3 for 10s");
  world.now = 105;
  EXPECT_THAT(served("a", "10.0.0.2 for 10s\n10.0.0.3"), ElementsAre("drop 10.0.0.3/32"))
      << "no longer transient";
  EXPECT_THAT(expire_at(110), IsEmpty());
  EXPECT_THAT(expire_at(111), ElementsAre("remove 10.0.0.1/32"));
  EXPECT_THAT(expire_at(999), ElementsAre("remove 10.0.0.2/32"));
  EXPECT_EQ(book.table().next_expiry(), 0);
}

TEST_F(BookTest, NothingBlocksAProtectedPrefix) {
  change("feed", "10.0.0.0/8\n10.1.2.3\ncount 10.1.2.4");
  const Edited protecting = change("protected", "allow 10.1.2.0/24");
  const Version protected_in = world.version;
  EXPECT_THAT(lines(protecting.applied.served), ElementsAre("allow 10.1.2.0/24", "remove 10.1.2.3/32"));
  EXPECT_EQ(change("feed", "10.1.2.5\nlimit 1 10.1.2.0/24 flags syn\n10.1.2.0/23").left_out, 2);
  EXPECT_THAT(
      write({.list = "manual", .records = parse_changes("10.1.2.5"), .force = true, .refuse_protected = true})
          .refusal,
      Optional(HasSubstr("inside 10.1.2.0/24")));
  EXPECT_THROW(change("protected", "drop 10.9.9.9"), InputError);

  const Edited undone = write(
      {.kind = Edit::Kind::undo, .records = read_all(protecting.applied.undo.pages), .undone = protected_in});
  EXPECT_THAT(lines(undone.applied.served),
              testing::UnorderedElementsAre("remove 10.1.2.0/24", "limit 1 10.1.2.0/24 flags syn",
                                            "drop 10.1.2.3/32", "drop 10.1.2.5/32"));
}

TEST_F(BookTest, TheGuardIsWaivedOnlyForAFewHostsThatTheChangeNames) {
  const std::vector<LiveClient> sample = {{IpAddress::from_v4(0x0a000001), 30},
                                          {IpAddress::from_v4(0x0a000102), 30}};
  world.clients = std::make_shared<LiveClients>(sample, std::vector<std::uint16_t>{443});
  world.max_cut_off_share = 0.1;
  EXPECT_TRUE(change("a", "10.0.0.0/24").refusal);
  EXPECT_TRUE(change("a", "10.0.0.1\n10.0.0.0/8").refusal);
  EXPECT_FALSE(change("a", "10.0.0.1").refusal);
}

TEST_F(BookTest, AFullTableRefusesTheWholeWrite) {
  world.capacity = {.rules = 12, .detailed_rules = 9};
  std::string crowd;
  for (int ttl = 1; ttl <= 8; ++ttl) crowd += fmt::format("10.0.0.1 ttl {}\n", ttl);
  EXPECT_FALSE(change("a", crowd).refusal);
  EXPECT_THAT(change("b", "10.0.0.1").refusal, Optional(HasSubstr("more than 8 rules")));
  EXPECT_THAT(change("a", "limit 1 10.0.0.2\nlimit 1 10.0.0.3").refusal,
              Optional(HasSubstr("10 rules with conditions")));
  EXPECT_FALSE(change("a", "10.0.0.2\n10.0.0.3\n10.0.0.4\n10.0.0.5").refusal);
  EXPECT_THAT(change("a", "allow 10.0.0.2\n10.0.0.6").refusal, Optional(HasSubstr("13 rules")));
  EXPECT_FALSE(change("a", "10.0.0.6\nremove 10.0.0.2").refusal);
  world.capacity.rules = 5;
  EXPECT_FALSE(change("a", "remove 10.0.0.3").refusal);
}

TEST_F(BookTest, CuttingOffManyLiveClientsMustBeForced) {
  std::vector<LiveClient> sample(100);
  for (std::uint32_t i = 0; i < 100; ++i) sample[i] = {IpAddress::from_v4(0x0a000000 + i), 10};
  world.clients = std::make_shared<LiveClients>(sample, std::vector<std::uint16_t>{443});
  world.max_cut_off_share = 0.1;
  EXPECT_THAT(change("a", "10.0.0.0/28").refusal, Optional(HasSubstr("16% of live clients")));
  EXPECT_TRUE(change("a", "10.0.0.0/8 dport 443 flags syn").refusal);
  EXPECT_TRUE(change("a", "limit 50 10.0.0.0/8").refusal);
  EXPECT_FALSE(change("a", "10.0.0.0/8 proto udp\n10.0.0.0/29\nlimit 5000 10.0.0.0/16").refusal);

  EXPECT_FALSE(change("a", "allow 10.0.0.0/24\n10.0.0.0/20").refusal);
  EXPECT_TRUE(change("a", "remove 10.0.0.0/24").refusal);
  EXPECT_NEAR(
      write({.list = "a", .records = parse_changes("remove 10.0.0.0/24"), .force = true}).cut_off_share, 0.92,
      1e-9);
  EXPECT_THAT(change("a", "0.0.0.0/0").refusal, Optional(HasSubstr("every source")));
}

TEST_F(BookTest, TheGuardKnowsTheLengthsOfFullSegmentsAndOfBothFamilies) {
  world.clients = std::make_shared<LiveClients>(
      std::vector<LiveClient>{{IpAddress::from_v4(0x0a000001), 1000}}, std::vector<std::uint16_t>{443});
  world.max_cut_off_share = 0.1;
  for (const std::string conditions :
       {"length 1300-1390", "length 1380", "length 1280", "length 72", "flags syn length 80", "flags fin"})
    EXPECT_TRUE(change("a", "0.0.0.0/0 " + conditions).refusal) << conditions;
  EXPECT_FALSE(change("a", "0.0.0.0/0 length 1024").refusal);
}

TEST_F(BookTest, TheGuardKnowsWhatPortsTtlsAndLengthsClientsUse) {
  std::vector<LiveClient> sample(100);
  for (std::uint32_t i = 0; i < 100; ++i) sample[i] = {IpAddress::from_v4(0x0a000000 + i), 10};
  world.clients = std::make_shared<LiveClients>(sample, std::vector<std::uint16_t>{443});
  world.max_cut_off_share = 0.1;
  for (const std::string conditions : {"sport 0-49151", "sport 50000-65535", "ttl 53-255", "ttl 63",
                                       "length 61-599", "sport 0-40000 ttl 100-128"})
    EXPECT_TRUE(change("a", "0.0.0.0/0 " + conditions).refusal) << conditions;
  for (const std::string conditions :
       {"sport 0-1023", "sport 49152", "ttl 0-20", "ttl 200-255", "flags syn length 40"})
    EXPECT_FALSE(change("a", "0.0.0.0/0 " + conditions).refusal) << conditions;

  write({.list = "a", .records = parse_changes("0.0.0.0/0 ttl 100-128"), .force = true});
  EXPECT_TRUE(change("a", "10.0.0.0/8").refusal) << "a forced rule must not disarm the guard";
}

TEST_F(BookTest, AnUndoLeavesLaterChangesAlone) {
  const auto undo_of = [&](const Edited& edited) {
    return Edit{
        .kind = Edit::Kind::undo, .records = read_all(edited.applied.undo.pages), .undone = world.version};
  };
  change("a", "allow 10.0.0.1\nallow 10.0.0.2\nallow 10.0.0.3\nallow 10.0.0.4");
  Edit first = undo_of(
      change("a", "10.0.0.1\nremove 10.0.0.2\n10.0.0.3\n10.0.0.4 for 5s\nlimit 9 10.0.0.5\n10.0.0.6"));
  const Edit second = undo_of(change("a", "remove 10.0.0.1\n10.0.0.2\nlimit 8 10.0.0.5"));
  expire_at(10);
  Edit trial = first;
  trial.dry_run = true;
  const Edited tried = write(trial);
  EXPECT_EQ(tried.kept, 3);
  EXPECT_THAT(lines(tried.applied.served),
              ElementsAre("allow 10.0.0.3/32", "allow 10.0.0.4/32", "remove 10.0.0.6/32"));

  EXPECT_EQ(write(second).kept, 0);
  first.later_undos = {world.version};
  EXPECT_EQ(write(first).kept, 0) << "what an undo has put back is no later change";

  const Edit overtaken = undo_of(change("a", "limit 9 10.0.0.7"));
  change("a", "10.0.0.7");
  EXPECT_THAT(write(overtaken).refusal, Optional(HasSubstr("later writes")));

  const Edit added_again = undo_of(change("a", "10.0.0.8"));
  change("a", "remove 10.0.0.8");
  change("a", "10.0.0.8");
  EXPECT_THAT(write(added_again).refusal, Optional(HasSubstr("later writes")));
}

TEST_F(BookTest, AnUndoWithoutFingerprintsBringsBackNoRuleThatWasRemovedLater) {
  const auto undo_of = [&](const Edited& edited) {
    Edit undo{.kind = Edit::Kind::undo,
              .records = read_all(edited.applied.undo.pages),
              .undone = world.version,
              .undone_removals = edited.applied.tally.removed};
    for (Record& record : undo.records) record.since = {};
    return undo;
  };
  change("a",
         "allow 10.0.0.1\nallow 10.0.0.2\nallow 10.0.0.3\nallow 10.0.0.4\nallow 10.0.0.5\nallow 10.0.0.6");
  const Edit replacing = undo_of(change("a", "10.0.0.1\n10.0.0.2"));
  const Edit overtaken = undo_of(change("a", "10.0.0.3\nremove 10.0.0.4"));
  const Edit untouched = undo_of(change("a", "10.0.0.5\nremove 10.0.0.6"));
  change("a", "remove 10.0.0.1\nremove 10.0.0.3");

  const Edited undone = write(replacing);
  EXPECT_EQ(undone.kept, 1);
  EXPECT_THAT(lines(undone.applied.served), ElementsAre("allow 10.0.0.2/32"));
  EXPECT_THAT(write(overtaken).refusal, Optional(HasSubstr("removed later")));
  EXPECT_THAT(lines(write(untouched).applied.served), ElementsAre("allow 10.0.0.5/32", "allow 10.0.0.6/32"));
}

TEST_F(BookTest, ARemovalFromTheWrongListIsRefusedWhole) {
  change("fraud", "10.0.0.1\ndrop requests path /a");
  change("manual", "10.0.0.2");
  const auto remove = [&](std::string_view text) {
    return write({.list = "manual", .records = parse_changes(text), .refuse_other_lists = true});
  };
  EXPECT_THROW(remove("remove 10.0.0.2\nremove 10.0.0.1"), InputError);
  EXPECT_THROW(remove("remove requests path /a"), InputError);
  EXPECT_EQ(remove("remove 10.0.0.2\nremove 10.0.0.3").applied.tally.removed, 1);
}

TEST_F(BookTest, WhileTheClientsAreUnknownOnlyAFewHostsMayBeCutOff) {
  change("a", "allow 10.9.0.0/16");
  const auto is_early = [&](std::string_view text, bool force = false) {
    return write({.list = "a", .records = parse_changes(text), .force = force, .knows_clients = false})
        .is_early;
  };
  for (const char* wide :
       {"10.0.0.0/24", "limit 1 10.0.0.0/24", "1.0.0.1\n1.0.0.2\n1.0.0.3\n1.0.0.4", "remove 10.9.0.0/16"})
    EXPECT_TRUE(is_early(wide)) << wide;
  for (const char* harmless : {"10.0.0.1", "allow 10.1.0.0/16", "count 10.2.0.0/16", "drop requests path /a"})
    EXPECT_FALSE(is_early(harmless)) << harmless;
  EXPECT_FALSE(is_early("10.0.0.0/24", true));
}

TEST_F(BookTest, ARestoreWithTheServedRulesServesTheLastingOnesAgain) {
  std::vector<Pages> log;
  const auto logged = [&](const std::string& list, std::string_view text) {
    log.push_back(change(list, text).applied.served);
  };
  logged("a", "allow 10.0.0.1\nlimit 5 10.0.0.2\n10.1.0.1\nallow requests path /a");
  Edit restore = read_backup(write_backup(book, 0));
  logged("a", "10.0.0.1\nlimit 9 10.0.0.2\n10.0.0.3\ndrop requests path /a");
  logged("protected", "allow 10.1.0.0/16");
  const Pages lasting = merge(std::array<const Pages*, 3>{log.data(), &log[1], &log[2]});
  logged("abusers", "10.0.0.4 for 1h");

  const Recovery recovery =
      add_served(restore, merge(std::array<const Pages*, 2>{&lasting, &log[3]}), book.partners());
  EXPECT_EQ(recovery.replaced, 3);
  EXPECT_EQ(recovery.transient, 1);
  Book restored;
  EXPECT_EQ(lines(restored.edit(restore, {}).applied.served), lines(lasting));
  EXPECT_EQ(restored.partners().outermost(), book.partners().outermost());
}

TEST_F(BookTest, ABackupOfTheLongestLifetimeCanBeRead) {
  change("b", "10.0.0.1 for 3650d");
  EXPECT_EQ(read_backup(write_backup(book, world.now)).records.at(0).expires, kLongestLifetime);
}

TEST_F(BookTest, ABackupRestoresEveryList) {
  change("b", "10.0.0.1 for 1m\nlimit 3 2001:db8::/32 ttl 4");
  change("protected", "allow 10.9.0.0/16");
  const std::string backup = write_backup(book, 1);
  Book restored;
  restored.edit(read_backup(expand_backup(compress_backup(backup))), {});
  EXPECT_EQ(write_backup(restored, 1), backup);
  EXPECT_EQ(restored.table().size(), 3);
  EXPECT_THROW(read_backup(backup.substr(0, backup.size() - 8)), InputError);
}

TEST_F(BookTest, ARestoreIsJudgedByItsEndAndARefusedOneChangesNothing) {
  change("a", "10.0.0.1\n10.0.0.2\n10.9.0.1");
  const std::string backup = write_backup(book, 0);
  change("a", "remove 10.0.0.1\nremove 10.0.0.2");
  change("newer", "10.0.1.1\n10.0.1.2");
  change("protected", "allow 10.9.0.0/16");
  const std::string before = write_backup(book, 0);

  EXPECT_TRUE(book.edit(read_backup("# Seawall rules, format 1\n[b]\n0.0.0.0/0\n# end"), {}).refusal);
  EXPECT_EQ(write_backup(book, 0), before);
  EXPECT_FALSE(book.find_list("b"));

  const Edited restored = book.edit(read_backup(backup), {.capacity = {3, 0}});
  EXPECT_FALSE(restored.refusal);
  EXPECT_TRUE(restored.touches_protection);
  EXPECT_EQ(write_backup(book, 0), backup);
}

TEST_F(BookTest, ClearingTheProtectedListTouchesProtection) {
  change("protected", "allow 10.9.0.0/16");
  EXPECT_TRUE(write({.kind = Edit::Kind::sync, .list = "protected"}).touches_protection);
}

std::string random_change(Random& random) {
  constexpr std::array kActions = {"allow", "drop", "count", "limit 5", "limit 70000", "remove", "remove"};
  constexpr std::array kSources = {"10.0.0.{}", "10.0.{}.0/24", "10.0.0.{}/29", "2001:db8::{}",
                                   "25{}.0.0.0/8"};
  constexpr std::array kTails = {"", "", "", "proto udp sport 53", "flags syn,!ack length 40-60", "for 3s"};
  const std::string source =
      fmt::format(fmt::runtime(kSources[random.below(kSources.size())]), random.below(6));
  return fmt::format("{} {} {}\n", kActions[random.below(kActions.size())], source,
                     kTails[random.below(kTails.size())]);
}

TEST_F(BookTest, TheLogAndItsSnapshotsRebuildWhatSitesHave) {
  Random random(7);
  std::vector<Pages> stored;
  std::vector<Pages> served;
  for (int step = 0; step < 1000; ++step) {
    world.now += random.below(2);
    std::string text;
    for (auto count = random.below(12); count > 0; --count) text += random_change(random);
    const auto kind = std::array{Edit::Kind::sync, Edit::Kind::expire,
                                 Edit::Kind::change}[std::min<size_t>(random.below(9), 2)];
    const Edited edited = write({kind, fmt::format("list-{}", random.below(3)), parse_changes(text)});
    ASSERT_FALSE(edited.refusal);
    stored.push_back(edited.applied.stored);
    served.push_back(edited.applied.served);
    if (step % 20 != 0) continue;

    std::map<Match, Rule> strongest;
    book.table().for_each([&](const Record& record) {
      Rule& best = strongest.try_emplace(record.rule.match, record.rule).first->second;
      if (precedes(record.rule, best)) best = record.rule;
    });
    ReferenceMatcher site;
    for (const Pages& version : served) {
      for (const Record& record : read_all(version.pages)) site.apply(record);
    }
    ASSERT_EQ(site.rules(), strongest);

    const auto fold = [](const std::vector<Pages>& log) {
      std::vector<const Pages*> layers(log.size());
      std::ranges::transform(log, layers.begin(), [](const Pages& pages) { return &pages; });
      return merge(layers);
    };
    ASSERT_EQ(Book().replay(fold(stored)).pages, fold(served).pages);
    ASSERT_EQ(fold(stored).records, book.table().size());
  }
}

}  // namespace
}  // namespace seawall::rules
