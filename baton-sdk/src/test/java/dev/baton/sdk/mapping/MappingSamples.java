package dev.baton.sdk.mapping;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Types with Jackson's features, each with a document that lacks no required primitive. */
final class MappingSamples {
  record Sample(Class<?> type, String json) {}

  static class Price {
    public long cents;
  }

  record Amount(long cents) {}

  static class InnerReply {
    public InnerPrice price;

    @SuppressWarnings("ClassCanBeStatic")
    public class InnerPrice {
      public long cents;
    }
  }

  static class Contact {
    public String email;

    public Contact() {}

    @JsonCreator
    public Contact(@JsonProperty("email") String email) {
      this.email = email;
    }
  }

  static class EmptyReply {
    @JsonSetter(nulls = Nulls.AS_EMPTY)
    public Contact contact;
  }

  record Reply(InnerReply inner, EmptyReply empty, long amount) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record RequiredQuote(String id, @JsonProperty(required = true) long cents) {}

  static class Parent {
    @JsonManagedReference public List<Child> children;
    public int count;
  }

  static class Child {
    @JsonBackReference public Parent parent;
    public int age;
  }

  static class Merged {
    @JsonMerge public Price price = new Price();
    @JsonMerge public int count;
  }

  static class Prefixed {
    @JsonUnwrapped(prefix = "net_")
    public Price net;

    @JsonUnwrapped(prefix = "tax_")
    public Amount tax;
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  static class Point {
    public double latitude;
    public double longitude;
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Named(long netCents, @JsonAlias("vat") long taxCents) {}

  record CaseInsensitive(
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES) Price price) {}

  static class Extensible {
    @JsonAnySetter public Map<String, Object> extras = new HashMap<>();
    public int count;
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static class Room {
    public int id;
    public boolean occupied;
  }

  record Rooms(Set<Room> roomSet, HashMap<UUID, Room> roomsById, List<Room> rooms) {}

  record External(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
              property = "kind")
          @JsonSubTypes(@JsonSubTypes.Type(value = Price.class, name = "price"))
          Object value,
      int count) {}

  record Discriminated(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXISTING_PROPERTY,
              property = "cents")
          @JsonSubTypes(@JsonSubTypes.Type(value = Amount.class, name = "1"))
          Object value) {}

  record Wrapped(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          @JsonSubTypes(@JsonSubTypes.Type(value = Price.class, name = "price"))
          Object value) {}

  record Filtered(
      @JsonIgnoreProperties("cents") Amount ignored, @JsonIncludeProperties("id") Price included) {}

  record Refined(@JsonDeserialize(contentAs = Price.class) List<Object> prices) {}

  record Page<T>(List<T> items, int total) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Containers(Page<Price> page, Map<String, Amount> amounts, long[] ids, Price[] prices) {}

  record HashCollections(
      Set<DayOfWeek> daySet,
      Set<Amount> amountSet,
      HashMap<LocalDate, Price> pricesByDate,
      HashMap<DayOfWeek, Long> centsByDay) {}

  static class AnnotatedMaps {
    @JsonMerge public HashMap<LocalDate, Long> merged = new HashMap<>();

    @JsonSetter(contentNulls = Nulls.SKIP)
    public HashMap<LocalDate, Long> sparse;

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    @JsonSubTypes(@JsonSubTypes.Type(value = Price.class, name = "price"))
    public HashMap<LocalDate, Object> typed;
  }

  record SparseLists(
      @JsonSetter(contentNulls = Nulls.SKIP) List<Amount> amounts,
      @JsonSetter(contentNulls = Nulls.SKIP) List<Room> rooms) {}

  static class PrefixedTotal {
    @JsonUnwrapped(prefix = "net_")
    public Price net;

    @JsonUnwrapped(prefix = "tax_")
    public Amount tax;

    public long cents;
  }

  record EmptyCalendar(@JsonSetter(nulls = Nulls.AS_EMPTY) HashMap<LocalDate, Long> centsByDate) {}

  record Scalars(ZonedDateTime time, BigDecimal rate, Long limit, boolean paid, DayOfWeek day) {}

  static final List<Sample> SAMPLES =
      List.of(
          new Sample(Price.class, "{'cents':0}"),
          new Sample(Amount.class, "{'cents':0}"),
          new Sample(InnerReply.class, "{'price':{'cents':5}}"),
          new Sample(EmptyReply.class, "{'contact':null}"),
          new Sample(RequiredQuote.class, "{'id':'q','cents':0}"),
          new Sample(Parent.class, "{'children':[{'age':0}],'count':0}"),
          new Sample(Merged.class, "{'price':{'cents':0},'count':0}"),
          new Sample(Prefixed.class, "{'net_cents':0,'tax_cents':0}"),
          new Sample(PrefixedTotal.class, "{'net_cents':0,'tax_cents':0,'cents':0}"),
          new Sample(SparseLists.class, "{'amounts':[null,{'cents':1},{'cents':0}]}"),
          new Sample(
              SparseLists.class,
              "{'rooms':[null,null,{'id':0,'occupied':false},{'id':1,'occupied':false}]}"),
          new Sample(Point.class, "[0,0]"),
          new Sample(Named.class, "{'net_cents':0,'vat':0}"),
          new Sample(CaseInsensitive.class, "{'price':{'CENTS':0}}"),
          new Sample(Extensible.class, "{'count':0,'other':[1]}"),
          new Sample(Rooms.class, "{'roomSet':[0],'rooms':[{'id':0,'occupied':false}]}"),
          new Sample(
              Rooms.class,
              "{'roomsById':{'00000000-0000-0000-0000-000000000001':1},'rooms':[{'id':1,'occupied':false}]}"),
          new Sample(External.class, "{'value':{'cents':0},'kind':'price','count':0}"),
          new Sample(Discriminated.class, "{'value':{'cents':1}}"),
          new Sample(Wrapped.class, "{'value':{'price':{'cents':0}}}"),
          new Sample(Filtered.class, "{'ignored':{'cents':1},'included':{'cents':1}}"),
          new Sample(Refined.class, "{'prices':[{'cents':0}]}"),
          new Sample(
              Containers.class,
              "{'page':{'items':[{'cents':0}],'total':0},'amounts':{'a':{'cents':0}}}"),
          new Sample(Containers.class, "{'ids':[0],'prices':[{'cents':0}]}"),
          new Sample(
              HashCollections.class,
              "{'daySet':['FRIDAY','MONDAY'],'amountSet':[{'cents':2},{'cents':1}]}"),
          new Sample(
              HashCollections.class,
              "{'pricesByDate':{'2030-01-02':{'cents':0}},'centsByDay':{'FRIDAY':1}}"),
          new Sample(AnnotatedMaps.class, "{'merged':{'2030-01-02':1},'sparse':{'2030-01-02':1}}"),
          new Sample(AnnotatedMaps.class, "{'typed':{'2030-01-02':{'kind':'price','cents':0}}}"),
          new Sample(
              Scalars.class,
              "{'time':'2030-03-30T12:00:00+01:00','rate':1.10,'limit':0,'paid':false}"),
          new Sample(PresentPrimitivesTest.Fare.class, "{'cents':199}"),
          new Sample(PresentPrimitivesTest.DelegatedPrice.class, "{'euros':0}"),
          new Sample(PresentPrimitivesTest.ComputedPrice.class, "{'euros':0}"),
          new Sample(PresentPrimitivesTest.Rate.class, "{'isRefundable':false}"),
          new Sample(PresentPrimitivesTest.Outcome.class, "{'success':true,'amount':0}"),
          new Sample(PresentPrimitivesTest.Outcome.class, "{'success':false}"),
          new Sample(
              PresentPrimitivesTest.Party.class,
              "{'payer':{'id':'g','child':false},'guests':['g']}"),
          new Sample(PresentPrimitivesTest.Leg.class, "{'stops':0,'next':{'stops':0}}"),
          new Sample(PresentPrimitivesTest.Stay.class, "{'options':{'discount':null}}"),
          new Sample(RequiredPrimitivesTest.Payment.class, "{'total':0,'fee':{'amount':0}}"),
          new Sample(RequiredPrimitivesTest.WriteOnlyPayment.class, "{'amount':0}"),
          new Sample(RequiredPrimitivesTest.ForwardingPayment.class, "{'amount':0}"),
          new Sample(RequiredPrimitivesTest.WriteOnlyOrder.class, "{'amount':0,'tax':0}"),
          new Sample(RequiredPrimitivesTest.Price.class, "'0'"),
          new Sample(RequiredPrimitivesTest.Invoice.class, "{'amount':0,'feeCents':0}"),
          new Sample(RequiredPrimitivesTest.Order.class, "{'amount':0}"),
          new Sample(RequiredPrimitivesTest.Discount.class, "{'percent':1}"),
          new Sample(RequiredPrimitivesTest.Quote.class, "{'amount':0,'hitCount':1,'percent':1}"));

  private MappingSamples() {}
}
