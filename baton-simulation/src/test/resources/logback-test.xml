<!-- The log warns of each damaged file, and the simulation damages thousands. -->
<configuration>
  <root level="OFF"/>
</configuration>
